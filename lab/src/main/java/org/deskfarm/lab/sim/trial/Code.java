package org.deskfarm.lab.sim.trial;

import java.util.Map;
import java.util.random.RandomGenerator;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Program;

/**
 * What a simulated job's code is like. It travels in the program's parameters.
 *
 * @param skewed a few keys have half of the records, and the job's groups are divisible
 */
record Code(Kind kind, long taskMillis, boolean skewed) {
  /** The counter of records that maps have read. */
  static final String COUNTER = "mapped";

  static final long AMPLE_MEMORY = 2_000_000_000;

  private static final String SKEWED = "skewed";
  private static final int KEYS = 40;
  private static final int STAGE_TASK_MILLIS = 300;
  private static final int BUSY_KEYS = 3;
  private static final int RECORDS_PER_FICKLE_ONE = 50;

  enum Kind {
    /** Gives a record the same key each time. */
    STEADY,
    /** Draws each record's key afresh, so that no two runs of a map agree. */
    RANDOM,
    /** Draws afresh for a rare record only, so that most runs of a map agree. */
    FICKLE,
    /** Gives a key that depends on the record, its file's name and the map's parameters. */
    NAMED,
    /** Its first map always throws. */
    BROKEN,
    /** Its first map fails, unless the job has been retried with {@link #AMPLE_MEMORY}. */
    HUNGRY
  }

  Code(Kind kind, long taskMillis) {
    this(kind, taskMillis, false);
  }

  static Code of(Program program) {
    if (program.hasStage()) {
      return new Code(Kind.HUNGRY, STAGE_TASK_MILLIS);
    }

    return new Code(
        Kind.valueOf(program.getParametersOrThrow("kind")),
        Long.parseLong(program.getParametersOrThrow("millis")),
        program.getDivisibleGroups());
  }

  static boolean fails(Program program) {
    Kind kind = of(program).kind;
    return kind == Kind.BROKEN || (kind == Kind.HUNGRY && program.getMemoryBytes() < AMPLE_MEMORY);
  }

  Program toProgram() {
    return Program.newBuilder()
        .putParameters("kind", kind.name())
        .putParameters("millis", Long.toString(taskMillis))
        .putAllParameters(skewed ? Map.of(SKEWED, "") : Map.of())
        .setDivisibleGroups(skewed)
        .build();
  }

  /** What a {@link Kind#NAMED} map gives. It looks at every parameter that it can see. */
  static int namedKey(long record, String path, Map<String, String> parameters) {
    return keyOf(
        ObjectIds.hash(ObjectIds.hash(record) + path.hashCode() + parameters.hashCode()),
        parameters.containsKey(SKEWED));
  }

  int key(long record, RandomGenerator random) {
    boolean drawn =
        kind == Kind.RANDOM || (kind == Kind.FICKLE && record % RECORDS_PER_FICKLE_ONE == 0);
    return keyOf(drawn ? random.nextLong() : ObjectIds.hash(record), skewed);
  }

  private static int keyOf(long hash, boolean skewed) {
    int key = Math.floorMod(hash, KEYS);
    return skewed && key < KEYS / 2 ? KEYS / 2 + key % BUSY_KEYS : key;
  }

  /** The one record that a task of a job without input makes. */
  static long generated(int index) {
    return -1L - index;
  }
}
