package org.deskfarm.query;

import java.util.Optional;
import java.util.stream.Stream;
import org.deskfarm.format.wire.SqlFragment;
import org.deskfarm.format.wire.SqlProgram;
import org.deskfarm.format.wire.SqlSource;

/** The tables and intermediates that a stage reads. */
public final class StageSources {
  private StageSources() {}

  /** Of its maps, and then of its reduce. */
  public static Stream<SqlSource> of(SqlProgram program) {
    return Stream.concat(program.getMapsList().stream(), Stream.of(program.getReduce()))
        .flatMap(fragment -> fragment.getSourcesList().stream())
        .filter(source -> !source.hasExchange());
  }

  /** The source whose rows are shared out among the runs of a map fragment, if it has one. */
  public static Optional<SqlSource> shared(SqlFragment map) {
    return map.getSourcesList().stream().filter(source -> !source.getBroadcast()).findFirst();
  }

  /** That under which each of a broadcast's files is shipped. */
  public static String name(SqlSource source) {
    return source.hasTable() ? "table " + source.getTable() : "stage " + source.getStage();
  }
}
