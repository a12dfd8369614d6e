package org.deskfarm.query;

import java.util.Optional;
import org.deskfarm.format.schema.ValueRange;

/** What is known of some of a table's rows without reading them. Columns go by their places. */
public interface RowFacts {
  /** One that holds all the column's values, if it is known. */
  Optional<ValueRange> range(int column);

  boolean isAllNull(int column);

  /** The key is a text itself, or {@code BloomFilters.key} of an exact number or a date. */
  boolean mayHold(int column, String key);
}
