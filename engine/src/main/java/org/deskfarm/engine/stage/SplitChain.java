package org.deskfarm.engine.stage;

import java.io.Closeable;
import java.io.IOException;
import java.util.function.IntFunction;
import org.deskfarm.sql.block.RowBlock;
import org.deskfarm.sql.run.BlockSource;

/** The rows of some splits, of which one is open at a time. */
final class SplitChain implements BlockSource, Closeable {
  private final IntFunction<BlockSource> opener;
  private final int end;
  private int next;
  private BlockSource open = _ -> false;

  /** {@code opener} is asked for each number below the count. */
  SplitChain(int count, IntFunction<BlockSource> opener) {
    this.opener = opener;
    end = count;
  }

  @Override
  public boolean next(RowBlock into) throws IOException {
    while (!open.next(into)) {
      close();
      if (next == end) {
        return false;
      }
      open = opener.apply(next++);
    }

    return true;
  }

  @Override
  public void close() throws IOException {
    BlockSource last = open;
    open = _ -> false;
    if (last instanceof Closeable feed) {
      feed.close();
    }
  }
}
