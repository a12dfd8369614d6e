package org.deskfarm.lab.sim.trial;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import org.deskfarm.client.salvage.Salvager;
import org.deskfarm.core.coordinator.Coordinator;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.quorum.log.SealedCopy;
import org.deskfarm.core.quorum.recovery.Recovery;
import org.deskfarm.core.quorum.recovery.Survey;
import org.deskfarm.core.quorum.recovery.Survey.Source;
import org.deskfarm.format.wire.CatalogueCopy;
import org.deskfarm.format.wire.CopyPiece;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.lab.pc.Station;

/** An administrator who runs {@code admin recover}, with whatever option it asks for. */
final class Rescuer {
  private static final int MOST_TRIES = 5;
  private static final int REQUEST_BYTES = 400;

  final User user;

  /** As if whoever sealed the tags had been revoked. */
  boolean distrustsTags;

  private final Office office;
  private final Recovery recovery;

  Rescuer(Office office) {
    this.office = office;
    user = new User(office, new Identity(Identity.Role.ADMIN, "it"));
    Station station = user.station;
    recovery = new Recovery(station.loop, station.port, station.directory);
    station.port.receiveWith(station.directory, station.caller, recovery);
  }

  /** Returns what it recovered from, which is nothing if the coordinator works. */
  Optional<Source> recover() {
    for (int tries = 0; tries < MOST_TRIES; tries++) {
      if (user.await("the peers were surveyed", recovery::survey).leader() != null) {
        return Optional.empty();
      }
      Survey survey = user.await("the peers were frozen", recovery::freeze);
      Source source =
          survey
              .best()
              .or(() -> survey.sources().stream().findFirst())
              .or(survey::blank)
              .orElseThrow();
      office.trace.note("recovering from", source.peer().getName(), source.head().getPosition());
      CatalogueCopy copy = open(source);
      Recovery.Outcome outcome =
          user.await(
              "the recovery ended",
              done ->
                  recovery.refound(source, survey.founder(source).orElseThrow(), copy, 0, done));
      if (outcome == Recovery.Outcome.FOUNDED) {
        return Optional.of(source);
      }
    }
    throw new AssertionError("no recovery succeeded");
  }

  Salvager.Findings salvage(boolean thenDiscard) {
    return salvage(thenDiscard, this::ask);
  }

  /** A folder of a few files takes several requests, as a large one does in earnest. */
  Salvager.Findings salvage(boolean thenDiscard, Requests requests) {
    var salvager = new Salvager(requests, this::openTag, REQUEST_BYTES);
    try {
      Salvager.Findings found = salvager.search();
      office.trace.note("salvaging", found);
      salvager.bringBack();
      if (thenDiscard) {
        salvager.discardUnnamed();
      }
      return found;
    } catch (IOException | InterruptedException e) {
      throw new AssertionError("nothing simulated fails so", e);
    }
  }

  Reply ask(Request.Builder request) {
    Reply reply = user.await("the administrator was answered", done -> user.ask(request, done));
    if (reply.hasRefusal()) {
      throw new Refused(reply.getRefusal().getReason(), reply.getRefusal().getMessage());
    }
    return reply;
  }

  private CatalogueCopy open(Source source) {
    if (source.isBlank()) {
      var coordinator = new Coordinator(user.station.loop);
      var empty = new Witness(office, "it", coordinator);
      return CatalogueCopy.newBuilder().addAllParts(empty.snapshot()).build();
    } else if (!source.sealed()) {
      return CatalogueCopy.getDefaultInstance();
    }
    Optional<CatalogueCopy> sealed =
        user.await("it was fetched", done -> recovery.fetch(source, done));
    try {
      return SealedCopy.open(sealed.orElseThrow(), Rescuer::unsealed);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ByteString openTag(CopyPiece tag) throws Salvager.Distrusted {
    if (distrustsTags) {
      throw new Salvager.Distrusted(new IOException("its sealer has been revoked"));
    }
    return unsealed(tag);
  }

  private static ByteString unsealed(CopyPiece piece) {
    return piece.getContent().getCiphertext();
  }
}
