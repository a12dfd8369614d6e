package org.deskfarm.lab.sim.trial;

import java.util.Optional;
import java.util.random.RandomGenerator;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskFailure;
import org.deskfarm.format.wire.TaskFailure.Blame;

/** What wrong bytes in a PC's memory do to one attempt. */
enum BitFlip {
  NONE,
  /** One of the engine's checks fails. */
  CAUGHT,
  /** A sound row looks malformed. */
  LOOKS_MALFORMED,
  /** The worker's memory test finds a stuck bit. */
  STUCK,
  /** A map loses records, and nothing notices. Only a later quarantine can put that right. */
  UNSEEN;

  /** Never {@link #UNSEEN}, since its job might commit before the PC is caught. */
  static BitFlip draw(RandomGenerator random) {
    return switch (random.nextInt(12)) {
      case 0 -> STUCK;
      case 1, 2 -> CAUGHT;
      case 3, 4 -> LOOKS_MALFORMED;
      default -> NONE;
    };
  }

  Optional<TaskFailure> failure() {
    var failure = TaskFailure.newBuilder().setMessage("a bit flipped");
    return switch (this) {
      case NONE, UNSEEN -> Optional.empty();
      case LOOKS_MALFORMED -> Optional.of(failure.setBlame(Blame.INPUT).build());
      case CAUGHT, STUCK ->
          Optional.of(failure.setBlame(Blame.CORRUPTION).setStuckBit(this == STUCK).build());
    };
  }

  /** The task as the PC computes it. */
  Task distort(Task task) {
    if (this != UNSEEN || task.getMap().getSplitsCount() == 0) {
      return task;
    }
    Task.Builder wrong = task.toBuilder();
    wrong.getMapBuilder().getSplitsBuilder(0).setSlice(0).setSlices(Integer.MAX_VALUE);
    return wrong.build();
  }
}
