package org.deskfarm.lab.sim.trial;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.deskfarm.core.env.Identity;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.GroupChange;
import org.deskfarm.format.wire.OpenFiles;
import org.deskfarm.format.wire.RecordedRead;
import org.deskfarm.format.wire.RecordedReads;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.RightsChange;
import org.deskfarm.format.wire.StoreRequest;

/**
 * A second user, who keeps trying to read while the first, and an administrator, give rights and
 * take them back.
 */
final class Colleague {
  static final String NAME = "colleague";
  static final String GROUP = "team";

  /** Everyone may read it. It changes hands, so {@link Traffic} leaves it alone. */
  static final String DEED = "/deed";

  private static final long LONGEST_PAUSE_MILLIS = 1_000;

  private final Office office;
  private final User self;
  private final User analyst;
  private final User admin;
  private final RandomGenerator random;
  private final BooleanSupplier stopped;
  private long lastRead;
  private boolean finished;

  Colleague(Office office, BooleanSupplier stopped) {
    this.office = office;
    this.stopped = stopped;
    self = new User(office, new Identity(Identity.Role.USER, NAME));
    analyst = new User(office);
    admin = new User(office, new Identity(Identity.Role.ADMIN, "it"));
    random = self.station.loop.random();
    var share = RightsChange.newBuilder().setPath(DEED).setName("everyone");
    analyst.station.loop.execute(
        () ->
            analyst.put(
                DEED,
                1,
                _ ->
                    analyst.change(StoreRequest.newBuilder().setChangeRights(share), this::pause)));
  }

  boolean finished() {
    return finished;
  }

  private void pause(Reply unused) {
    self.station.loop.after(random.nextLong(LONGEST_PAUSE_MILLIS), this::act);
  }

  private void act() {
    if (stopped.getAsBoolean()) {
      var back =
          RightsChange.newBuilder()
              .setKind(RightsChange.Kind.CHOWN)
              .setPath(DEED)
              .setName(User.NAME);
      admin.change(StoreRequest.newBuilder().setChangeRights(back), _ -> finished = true);
      return;
    }
    List<String> used =
        office.ledger.names.all().stream().filter(name -> !name.equals(DEED)).toList();
    String name = used.isEmpty() ? "/nothing" : pick(used);
    var change =
        RightsChange.newBuilder().setPath(name).setName(pick(List.of(NAME, GROUP, "everyone")));
    switch (random.nextInt(12)) {
      case 0, 1, 2 -> change(change);
      case 3, 4 -> change(change.setKind(RightsChange.Kind.UNSHARE));
      case 5 ->
          change(
              change
                  .setKind(RightsChange.Kind.CHOWN)
                  .setPath(DEED)
                  .setName(pick(List.of(NAME, User.NAME))));
      case 6 -> changeGroup();
      case 7 -> followReads();
      default -> read(name);
    }
  }

  private void change(RightsChange.Builder change) {
    pick(List.of(analyst, analyst, admin, self))
        .change(StoreRequest.newBuilder().setChangeRights(change), this::pause);
  }

  private void changeGroup() {
    var change = GroupChange.newBuilder().setRemove(random.nextInt(3) == 0);
    change.getGroupBuilder().setName(GROUP);
    if (!change.getRemove() || random.nextBoolean()) {
      change.getGroupBuilder().addMembers(NAME);
    }
    admin.change(AccessRequest.newBuilder().setChangeGroup(change), this::pause);
  }

  private void read(String name) {
    int askedAt = office.history.length();
    RightsModel rights = office.ledger.rights;
    self.ask(
        StoreRequest.newBuilder().setOpen(OpenFiles.newBuilder().setPath(name)),
        reply -> {
          office.trace.require(
              rights.couldReadSince(askedAt, name, !reply.hasRefusal()),
              "at no moment of a read did the rights to",
              name,
              "allow",
              reply);
          office.trace.require(
              reply.hasRefusal() || rights.recordedSince(askedAt, NAME, name),
              "the log lacks a read of",
              name);
          pause(reply);
        });
  }

  private void followReads() {
    admin.ask(
        Request.newBuilder().setAccess(AccessRequest.newBuilder().setListReads(lastRead)),
        reply -> {
          RecordedReads page = reply.getAccess().getReads();
          for (RecordedRead read : page.getReadsList()) {
            office.trace.require(read.getNumber() == ++lastRead, "reads are misnumbered at", read);
          }
          office.trace.require(page.getLast() == lastRead, "reads are missing after", lastRead);
          pause(reply);
        });
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
