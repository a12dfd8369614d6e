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

/**
 * A fault that is not mended: in a calm office, as many seats as may be missing fall asleep, with
 * every standby. The others must go on committing. A stall among the other faults goes unseen,
 * because the PCs that it waits for always come back.
 */
final class Minority {
  /** Long enough for every restarted seat to vote again or be replaced. */
  private static final long CALM_MILLIS = 6_000;

  /** Longer than a leader carries on without a quorum. */
  private static final long NOTICED_MILLIS = 4_000;

  /** From a majority's answer to the commit of a change of seats. */
  private static final long MOVE_MILLIS = 10;

  private static final long PATIENCE_MILLIS = 20_000;

  private Minority() {}

  static void require(Office office) {
    office.await(
        "the office was calm",
        2 * CALM_MILLIS,
        () -> office.pcs.stream().allMatch(pc -> pc.steadyMillis() >= CALM_MILLIS));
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

    var change = StoreRequest.newBuilder().setEmptyTrash(EmptyTrash.newBuilder().setPath("/"));
    List<Reply> answers = new ArrayList<>();
    user.station.loop.execute(() -> user.change(change, answers::add));
    office.await(
        "a majority of the seats made a change", PATIENCE_MILLIS, () -> !answers.isEmpty());
  }
}
