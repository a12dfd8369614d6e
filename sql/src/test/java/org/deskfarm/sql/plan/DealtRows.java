package org.deskfarm.sql.plan;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlSource;
import org.deskfarm.sql.block.RowBlock;
import org.deskfarm.sql.run.BlockSource;
import org.deskfarm.sql.run.PackedRows;

/** A table or an intermediate, dealt out row by row among a few maps, with each column apart. */
final class DealtRows {
  static final int SHARES = 3;

  private final List<SqlColumn> columns;
  private final List<List<PackedRows>> shares;
  long rows;
  long bytes;

  DealtRows(List<SqlColumn> columns) {
    this.columns = columns;
    shares =
        Stream.generate(() -> columns.stream().map(each -> new PackedRows(List.of(each))).toList())
            .limit(SHARES)
            .toList();
  }

  void add(RowBlock block) {
    for (int share = 0; share < SHARES; share++) {
      int[] places =
          IntStream.iterate(
                  Math.floorMod(share - rows, SHARES), at -> at < block.rows(), at -> at + SHARES)
              .toArray();
      for (int column = 0; column < columns.size(); column++) {
        shares.get(share).get(column).add(only(block, column), places);
      }
    }
    rows += block.rows();
    bytes += block.unpackedBytes();
  }

  BlockSource read(SqlSource source, int share) {
    return source.getBroadcast()
        ? chained(shares.stream().map(each -> read(source, each)).toList())
        : read(source, shares.get(share));
  }

  private BlockSource read(SqlSource source, List<PackedRows> share) {
    List<BlockSource> wanted =
        source.getColumnsList().stream()
            .map(
                each ->
                    columns.contains(each)
                        ? share.get(columns.indexOf(each)).source()
                        : nulls(share))
            .toList();
    return into -> {
      boolean more = false;
      for (int column = 0; column < wanted.size(); column++) {
        more = wanted.get(column).next(only(into, column));
      }
      return more;
    };
  }

  /** For a column that the table lacks. */
  private BlockSource nulls(List<PackedRows> share) {
    BlockSource rows = share.getFirst().source();
    RowBlock counted = RowBlock.of(columns.subList(0, 1));
    return into -> {
      boolean more = rows.next(counted);
      into.columns().getFirst().resize(counted.rows());
      Arrays.fill(into.columns().getFirst().nulls, 1);
      return more;
    };
  }

  private static BlockSource chained(List<BlockSource> sources) {
    return into -> {
      for (BlockSource each : sources) {
        if (each.next(into)) {
          return true;
        }
      }
      return false;
    };
  }

  private static RowBlock only(RowBlock block, int column) {
    return new RowBlock(List.of(block.columns().get(column)));
  }
}
