package org.deskfarm.cli.office;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.text.Units;
import org.deskfarm.client.Rescue;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.core.seats.Recovery.Source;
import org.deskfarm.core.seats.Recovery.Survey;
import org.deskfarm.format.wire.CatalogueCopy;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.net.Authority;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code deskfarm admin recover}. */
@Command(
    name = "recover",
    description = {
      "Rebuild a coordinator whose majority of seats is destroyed.",
      "It starts a new epoch from the newest catalogue on any running peer, and says what may be"
          + " missing. If the seats are only switched off, switch them on instead: once they learn"
          + " of the new epoch, they erase whatever newer changes they hold."
    })
public final class RecoverCommand extends Subcommand implements Callable<Integer> {
  @Option(names = "--dry-run", description = "Say what would be recovered, and change nothing.")
  private boolean dryRun;

  @Option(
      names = "--authority",
      paramLabel = "FILE",
      description =
          "Opens a sealed copy if no seat survives. Default: authority.pem by the profile.")
  private @Nullable Path authority;

  @Option(
      names = "--peer",
      paramLabel = "HOST[:PORT]",
      description = "A running peer, if none that this profile knows of is left.")
  private List<String> peers = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var rescue = new Rescue(profile(), peers.stream().map(this::address).toList())) {
      terminal().message("Asking the peers what they hold...");
      Survey survey = rescue.survey();

      if (survey.answers() == 0) {
        throw new Unreachable("no peer answers; start as many as you can, then run this again");
      } else if (survey.leader() != null) {
        throw new Refused(
            Refusal.Reason.INVALID,
            "there is nothing to recover: peer " + survey.leader() + " leads a quorum");
      } else if (survey.sources().isEmpty()) {
        throw new Refused(
            Refusal.Reason.NOT_FOUND,
            "the catalogue is on none of the "
                + Units.count(survey.answers(), "peer")
                + " that answered; start more, then run this again");
      }
      recover(rescue, survey);
    }
    return ExitStatus.DONE;
  }

  private void recover(Rescue rescue, Survey survey) throws IOException, InterruptedException {
    if (dryRun) {
      terminal().result(describe(survey, survey.sources().getFirst()));
      return;
    }
    Path authorityFile = authority != null ? authority : profile().resolveSibling(Authority.FILE);
    for (Source source : survey.sources()) {
      Contact founder =
          survey
              .founder(source)
              .orElseThrow(
                  () ->
                      new Refused(
                          Refusal.Reason.UNAVAILABLE,
                          "peer "
                              + source.peer().getName()
                              + " has a sealed copy, but no peer that answered may hold a seat."
                              + " Start a desktop, or make one with `deskfarm cluster add-desktop`,"
                              + " then run this again"));
      try {
        CatalogueCopy opened = rescue.open(source, authorityFile);
        terminal().result(describe(survey, source));
        rescue.refound(source, founder, opened);
        terminal()
            .result("Recovered. Run `deskfarm fsck`, and submit again any job that was running.");
        return;
      } catch (Rescue.Unusable unusable) {
        terminal().message("Passing over a source: " + unusable.getMessage());
      }
    }
    throw new Refused(
        Refusal.Reason.NOT_FOUND,
        "no copy that was found can be opened; start more peers, then run this again");
  }

  private Contact address(String peer) {
    require(peer.matches("[^:\\s]+(:\\d{1,5})?"), "--peer is HOST or HOST:PORT");
    String[] parts = peer.split(":", 2);
    return Contact.newBuilder()
        .setHost(parts[0])
        .setPort(parts.length == 2 ? Integer.parseInt(parts[1]) : PeerOptions.DEFAULT_PORT)
        .build();
  }

  private static String describe(Survey survey, Source source) {
    long time = source.head().getTimeMillis();
    List<String> lines = new ArrayList<>();
    lines.add(
        "%s answered. The newest catalogue is the %s on peer %s%s."
            .formatted(
                Units.count(survey.answers(), "peer"),
                source.sealed() ? "sealed copy" : "log",
                source.peer().getName(),
                time == 0 ? "" : ", as of " + Units.date(time)));
    lines.add(
        "A put or a job's commit is acknowledged only once keepers of a sealed copy have it, so"
            + " none is missing unless those keepers are off, destroyed or were slow.");
    if (survey.lacksCommits(source)) {
      lines.add("Some peer has seen later entries of the log, which will be undone.");
    }
    if (!survey.silentHolders().isEmpty()) {
      lines.add(
          "These held the log or a copy and did not answer, so theirs may be newer: "
              + String.join(", ", survey.silentHolders())
              + ".");
    }
    return String.join("\n", lines);
  }
}
