package org.deskfarm.engine.input.scan;

import java.io.IOException;
import java.util.Objects;
import org.deskfarm.api.Row;
import org.deskfarm.engine.TaskException;
import org.jspecify.annotations.Nullable;

/** Rows of text as a batch: the reader's current row, and those after it that are in memory. */
public final class TextBatch extends RowBatch {
  /** Their text stays in the nearest cache while one column after another is read from it. */
  private static final int MOST_ROWS = 128;

  private final RowReader reader;
  private final int[] firstMarks = new int[MOST_ROWS];
  private final int[] fields = new int[MOST_ROWS];
  private final long[] lines = new long[MOST_ROWS];
  private int size;

  /** Of the row after the batch. It waits, since one of these may be the file's first bad row. */
  private @Nullable TaskException failure;

  public TextBatch(RowReader reader) {
    this.reader = reader;
  }

  @Override
  public boolean next(SampleShare share) throws IOException {
    size = 0;
    if (!reader.next()) {
      return false;
    }
    try {
      do {
        share.addRecord(reader);
        firstMarks[size] = reader.splitter.firstMark();
        fields[size] = reader.splitter.fields();
        lines[size++] = reader.window.line;
      } while (size < MOST_ROWS && share.wantsMore() && reader.nextInMemory());
    } catch (TaskException e) {
      failure = e;
    }
    return true;
  }

  @Override
  public void end() {
    if (failure != null) {
      throw failure;
    }
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public Row row(int index) {
    reader.splitter.returnTo(firstMarks[Objects.checkIndex(index, size)], fields[index]);
    reader.window.line = lines[index];
    return reader;
  }
}
