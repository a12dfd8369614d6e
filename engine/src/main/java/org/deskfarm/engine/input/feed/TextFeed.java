package org.deskfarm.engine.input.feed;

import java.io.IOException;
import java.util.List;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.engine.input.scan.RowReader;
import org.deskfarm.engine.input.scan.TableRows;
import org.jspecify.annotations.Nullable;

/** Feeds rows of text. Where they are stored by column, it decodes those columns alone. */
final class TextFeed implements FileFeed {
  private final RowReader reader;
  private final List<TextColumnFeed> columns;
  private final @Nullable RowPositions positions;

  /** Null while the rows come as text. */
  private @Nullable TableRows table;

  private int nextRow;

  TextFeed(RowReader reader, List<FedColumn> targets, @Nullable RowPositions positions) {
    this.positions = positions;
    this.reader = reader;
    columns = targets.stream().map(target -> new TextColumnFeed(reader, target)).toList();
  }

  @Override
  public int add(int mostRows) throws IOException {
    int rows = 0;
    try {
      for (long bytes = 0; rows < mostRows && bytes < FedColumn.ENOUGH_TEXT_BYTES; rows++) {
        table = table != null ? table : reader.nextTable();
        if (table != null) {
          return rows + add(table, mostRows - rows);
        } else if (!reader.next()) {
          break;
        }
        for (TextColumnFeed column : columns) {
          column.addField();
        }
        if (positions != null) {
          positions.add(reader.lineNumber());
        }
        bytes += reader.recordBytes();
      }
    } catch (BadRecordException e) {
      if (table != null) {
        reader.window.line = table.lineNumber();
      }
      throw reader.blame(e);
    }
    return rows;
  }

  private int add(TableRows stored, int mostRows) {
    int count = Math.min(mostRows, stored.table.rows() - nextRow);
    for (TextColumnFeed column : columns) {
      column.add(stored, nextRow, count);
    }
    if (positions != null) {
      positions.add(stored, nextRow, count);
    }
    nextRow += count;
    // After each part, since a fragment that has rows enough asks for no more.
    stored.requireIntact();
    if (nextRow == stored.table.rows()) {
      table = null;
      nextRow = 0;
    }
    return count;
  }
}
