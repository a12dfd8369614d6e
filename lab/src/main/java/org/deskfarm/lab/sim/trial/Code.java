package org.deskfarm.lab.sim.trial;

import java.util.random.RandomGenerator;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Program;

/** What a simulated job's code is like. It travels in the program's parameters. */
record Code(Kind kind, long taskMillis) {
  private static final int KEYS = 40;

  enum Kind {
    /** Gives a record the same key each time. */
    STEADY,
    /** Draws each record's key afresh, so that no two runs of a map agree. */
    RANDOM,
    /** Its first map always throws. */
    BROKEN
  }

  static Code of(Program program) {
    return new Code(
        Kind.valueOf(program.getParametersOrThrow("kind")),
        Long.parseLong(program.getParametersOrThrow("millis")));
  }

  Program toProgram() {
    return Program.newBuilder()
        .putParameters("kind", kind.name())
        .putParameters("millis", Long.toString(taskMillis))
        .build();
  }

  int key(long record, RandomGenerator random) {
    return Math.floorMod(kind == Kind.RANDOM ? random.nextLong() : ObjectIds.hash(record), KEYS);
  }

  /** The one record that a task of a job without input makes. */
  static long generated(int index) {
    return -1L - index;
  }
}
