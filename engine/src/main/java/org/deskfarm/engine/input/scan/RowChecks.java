package org.deskfarm.engine.input.scan;

import java.util.List;
import org.deskfarm.api.Column;
import org.deskfarm.format.table.Table;

/**
 * What a {@link ReadingPlan} can settle only by seeing rows. Each method may throw {@link
 * BadRecordException}, and those about a row mean the splitter's current one.
 */
public interface RowChecks {
  /** Every row is data. */
  RowChecks NONE = new RowChecks() {};

  /** Before any row, for a reader that relies on the header and is known to name these columns. */
  default void checkHeader(List<Column> named, Places places) {}

  /** False of a row that is to be left out. */
  default boolean isData() {
    return true;
  }

  /** What the user can do about a row of data that has the wrong number of fields. */
  default String advice(int fields) {
    return "The file doesn't fit its columns";
  }

  /** Of a row of data that has the right number. */
  default void checkRow() {}

  /** Whether all the rows of a stored table that comes next are sure to pass. */
  default boolean canSkip(Table table) {
    return true;
  }

  /** They have been read without being shown. */
  default void skipTable() {}

  /** After the file's last row. */
  default void checkEnd() {}
}
