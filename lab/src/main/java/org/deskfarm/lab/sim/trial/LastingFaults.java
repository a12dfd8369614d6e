package org.deskfarm.lab.sim.trial;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.EmptyTrash;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Seating;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.lab.sim.VirtualLoop;

/**
 * Faults that are not mended, one of which strikes each office once it is calm. A stall among the
 * other faults goes unseen, because whatever it waits for always comes back.
 */
final class LastingFaults {
  /** Long enough for every restarted seat to vote again or be replaced. */
  private static final long CALM_MILLIS = 6_000;

  /** Longer than a leader carries on without a quorum. */
  private static final long NOTICED_MILLIS = 4_000;

  /** From a majority's answer to the commit of a change of seats. */
  private static final long MOVE_MILLIS = 10;

  private static final long PATIENCE_MILLIS = 20_000;

  private static final long YEAR_MILLIS = 365 * 86_400_000L;

  private LastingFaults() {}

  static void strike(Office office) {
    office.await(
        "the office was calm",
        2 * CALM_MILLIS,
        () -> office.pcs.stream().allMatch(pc -> pc.steadyMillis() >= CALM_MILLIS));
    switch (office.timeline.random().nextInt(6)) {
      case 0 -> leaderTakesNoConnections(office);
      case 1 -> leadersClockIsWrong(office);
      default -> minoritySleeps(office);
    }
  }

  private static void leaderTakesNoConnections(Office office) {
    // The first PC may have the only configured address that is still right.
    if (!office.leader().equals(office.pcs.getFirst())) {
      office.wiring.blockInbound(office.leader().name(), true);
      requireChange(office, new User(office), "a new client made a change");
    }
  }

  private static void leadersClockIsWrong(Office office) {
    office.pcs.forEach(pc -> pc.setClockError(0));
    office.runFor(1_000);
    office.leader().setClockError(office.timeline.random().nextLong(-70, 70) * YEAR_MILLIS);
    requireChange(office, new User(office), "a change was made");
    long error =
        office.history.lastRecord().getTimeMillis() - VirtualLoop.trueTime(office.timeline);
    office.await("the change was dated rightly", 0, () -> Math.abs(error) < PATIENCE_MILLIS);
  }

  /** As many seats as may be missing fall asleep, with every standby. */
  private static void minoritySleeps(Office office) {
    // The sleepers may have the only configured address that is still right.
    var user = new User(office);
    user.station.loop.execute(() -> user.station.directory.rollCall(_ -> {}));
    office.runFor(2_000);

    Seating seating = office.history.seating();
    List<Contact> seats = new ArrayList<>(seating.getSeatsList());
    Collections.shuffle(seats, office.timeline.random());
    Stream.concat(seats.stream().limit((seats.size() - 1) / 2), seating.getStandbysList().stream())
        .forEach(sleeper -> office.named(sleeper.getName()).sleep(false));

    long asleepAt = office.now();
    office.runFor(MOVE_MILLIS);
    if (office.pcs.stream().anyMatch(pc -> pc.seatDisk.seatsChangedAt() > asleepAt - MOVE_MILLIS)) {
      // They fell asleep in the middle of a move, so they may be a majority of the new seats.
      return;
    }
    office.runFor(NOTICED_MILLIS);
    requireChange(office, user, "a majority of the seats made a change");
  }

  private static void requireChange(Office office, User user, String what) {
    requireChange(office, user, what, PATIENCE_MILLIS);
  }

  static void requireChange(Office office, User user, String what, long millis) {

    var change = StoreRequest.newBuilder().setEmptyTrash(EmptyTrash.newBuilder().setPath("/"));
    List<Reply> answers = new ArrayList<>();
    user.station.loop.execute(() -> user.change(change, answers::add));
    office.await(what, millis, () -> !answers.isEmpty());
  }
}
