package org.deskfarm.engine.stage;

import java.util.stream.Stream;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlFragment;
import org.deskfarm.format.wire.SqlProgram;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.format.wire.Workload;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.sql.block.RowBlock;

/**
 * How a stage's maps and reduces agree on its pieces. A piece is blocks, each after two bytes with
 * the place of its map fragment. A block's last column is each row's bucket.
 */
final class ExchangeLayout {
  /** A reduce can take its rows in so many parts. They cost each row six bits. */
  private static final int HASHED_BUCKETS = 64;

  /** Where there is no second try, so many that a bucket seldom has two large keys. */
  private static final int STEPWISE_BUCKETS = 1 << 16;

  private static final SqlColumn BUCKET =
      SqlColumn.newBuilder().setType(SqlTypes.of(Kind.UBIGINT)).build();

  private ExchangeLayout() {}

  /** A numbered partition can't be parted. */
  static int buckets(SqlProgram program) {
    return program.getPartitions() > 0
        ? 1
        : program.getStepwise() ? STEPWISE_BUCKETS : HASHED_BUCKETS;
  }

  static RowBlock newBlock(SqlFragment map) {
    return RowBlock.of(Stream.concat(map.getColumnsList().stream(), Stream.of(BUCKET)).toList());
  }

  /** What a task may hold of packed blocks. */
  static long heldBytes(Workload workload) {
    return workload.getTask().getProgram().getMemoryBytes() / 8;
  }
}
