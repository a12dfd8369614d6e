package org.deskfarm.sql.run;

import java.io.IOException;
import org.deskfarm.sql.block.RowBlock;

/** What one run of a fragment reads from one of its sources. */
@FunctionalInterface
public interface BlockSource {
  /**
   * Replaces the rows of a block, which has the source's types, by the next 1 to 2,048. Gives false
   * if there are no more. A VARCHAR must be valid UTF-8, which is not checked again.
   */
  boolean next(RowBlock into) throws IOException;
}
