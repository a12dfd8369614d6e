package org.deskfarm.query;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.SqlFragment;
import org.deskfarm.format.wire.SqlProgram;
import org.deskfarm.format.wire.SqlSource;
import org.deskfarm.format.wire.StageProgram;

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

  /** The largest part of a source's columns that a map fragment reads. */
  public static double shareRead(StageProgram stage) {
    return stage.getSql().getMapsList().stream()
        .flatMap(map -> shared(map).stream())
        .mapToDouble(
            source ->
                source.hasTable()
                    ? (double) source.getColumnsCount()
                        / Math.max(1, stage.getTables(source.getTable()).getColumnsCount())
                    : 1)
        .max()
        .orElse(1);
  }

  /** Whether a source of a clustered table has the parts of this density. */
  public static boolean hasDensity(SqlSource source, int density) {
    return density >= source.getLeastDensity()
        && (source.getDensityBelow() == 0 || density < source.getDensityBelow());
  }

  /** How much of its table those are. */
  public static double shareOfParts(QueryTable table, SqlSource source) {
    List<Long> bytes = table.getClustering().getBytesByDensityList();
    long leftOut =
        IntStream.range(0, bytes.size())
            .filter(density -> !hasDensity(source, density))
            .mapToLong(bytes::get)
            .sum();
    return 1 - (double) leftOut / Math.max(1, table.getBytes());
  }

  /** Whether each task is given all of it. */
  public static boolean isShipped(SqlSource source) {
    return source.getBroadcast() && !source.getSliced();
  }

  /** That under which each of a broadcast's files is shipped. */
  public static String name(SqlSource source) {
    return source.hasTable() ? "table " + source.getTable() : "stage " + source.getStage();
  }
}
