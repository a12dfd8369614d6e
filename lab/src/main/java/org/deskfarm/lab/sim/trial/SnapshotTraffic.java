package org.deskfarm.lab.sim.trial;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.deskfarm.core.env.Identity;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.SnapshotChange;
import org.deskfarm.format.wire.StoreRequest;

/** Makes, reads and removes snapshots of the names that {@link Traffic} keeps changing. */
final class SnapshotTraffic {
  private static final long LONGEST_PAUSE_MILLIS = 3_000;

  private final NamespaceModel names;
  private final User user;
  private final RandomGenerator random;
  private final BooleanSupplier stopped;
  private boolean finished;

  SnapshotTraffic(Office office, BooleanSupplier stopped) {
    this.stopped = stopped;
    names = office.ledger.names;
    user = new User(office, new Identity(Identity.Role.ADMIN, "it"));
    random = user.station.loop.random();
    pause();
  }

  /** It leaves no snapshot. */
  boolean finished() {
    return finished;
  }

  private void pause() {
    user.station.loop.after(random.nextLong(LONGEST_PAUSE_MILLIS), this::act);
  }

  private void act() {
    List<String> kept = names.snapshots();
    int choice = random.nextInt(5);
    if (stopped.getAsBoolean() && kept.isEmpty()) {
      finished = true;
    } else if (stopped.getAsBoolean() || (choice == 0 && !kept.isEmpty())) {
      change(pick(kept), true, _ -> act());
    } else if (choice < 3 && !kept.isEmpty()) {
      user.read(pick(kept), _ -> pause());
    } else {
      change(
          (names.all().isEmpty() ? "/nothing" : pick(names.all())) + "@" + random.nextInt(2),
          false,
          _ -> pause());
    }
  }

  private void change(String snapshot, boolean remove, Consumer<Reply> done) {
    int at = snapshot.indexOf('@');
    var change =
        SnapshotChange.newBuilder()
            .setPath(snapshot.substring(0, at))
            .setName(snapshot.substring(at + 1));
    user.change(StoreRequest.newBuilder().setChangeSnapshot(change.setRemove(remove)), done);
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
