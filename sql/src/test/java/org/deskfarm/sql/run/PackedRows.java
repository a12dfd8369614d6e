package org.deskfarm.sql.run;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import org.deskfarm.format.column.ColumnCodec;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.sql.block.BlockCodec;
import org.deskfarm.sql.block.RowBlock;

/** Rows as an exchange or an intermediate holds them. */
public final class PackedRows {
  private final List<SqlColumn> columns;
  private final BlockCodec codec = new BlockCodec();
  private final ByteArrayOutputStream packed = new ByteArrayOutputStream();
  public long rows;
  public long digest;

  public PackedRows(List<SqlColumn> columns) {
    this.columns = columns;
  }

  public void add(RowBlock block) {
    ByteBuffer bytes = codec.write(block);
    packed.write(bytes.array(), bytes.arrayOffset(), bytes.limit());
    rows += block.rows();
    digest += block.digest();
  }

  /** Some rows of a block, which may have further columns. */
  public void add(RowBlock block, int[] places) {
    if (places.length > 0) {
      RowBlock some = RowBlock.of(columns);
      some.append(block, places);
      add(some);
    }
  }

  public BlockSource source() {
    ByteBuffer in = bytes();
    return into -> {
      boolean more = in.hasRemaining();
      if (more) {
        BlockCodec.read(in, into);
      }
      return more;
    };
  }

  ByteBuffer bytes() {
    return ByteBuffer.allocate(packed.size() + ColumnCodec.SLACK).put(packed.toByteArray()).flip();
  }
}
