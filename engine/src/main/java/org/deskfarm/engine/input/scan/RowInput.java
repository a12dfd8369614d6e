package org.deskfarm.engine.input.scan;

import java.io.IOException;
import java.util.List;
import org.deskfarm.api.Column;
import org.deskfarm.api.Row;
import org.deskfarm.api.Text;
import org.deskfarm.format.schema.FolderValue;
import org.jspecify.annotations.Nullable;

/** An input format that has named columns. {@link Readers} picks one for each source. */
public interface RowInput extends RecordInput, Row {
  /** A column's place from 0, among the {@link #columnNames} and then the {@link #folderValues}. */
  int placeOf(Column column);

  /** The columns that only the file's folders name. They are found by name, but not listed. */
  List<FolderValue> folderValues();

  /** A value for a reader that knows no types, with dates and numbers in their plain spellings. */
  Text plainField(int place);

  /** Whether an empty field is text of no length, in a format that tells that from NULL. */
  boolean isEmptyText(int place);

  /** The rest of the rows, some at a time. */
  RowBatch batches();

  /** Fails unless the file has all these columns. */
  void requireColumns(List<Column> needed);

  /** For formats that can mistake data for a header. These are columns that the job names. */
  default void checkHeader(List<Column> named) {}

  /** Moves past the rows that come next, if they are stored as a table, and returns them. */
  default @Nullable TableRows nextTable() throws IOException {
    return null;
  }

  default int fieldCount() {
    return columnNames().size();
  }
}
