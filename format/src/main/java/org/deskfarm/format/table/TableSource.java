package org.deskfarm.format.table;

import java.io.IOException;
import java.util.function.Predicate;

/** A stream of bytes, some stretches of which can be had as tables instead. */
public interface TableSource {
  TableSource NONE = (_, _) -> false;

  /**
   * If the very next bytes are a table that is wanted, loads it and moves past them. Otherwise they
   * are still to be read.
   */
  boolean readTable(Table into, Predicate<Table> wanted) throws IOException;
}
