package org.deskfarm.engine.job;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import org.deskfarm.api.Column;
import org.deskfarm.api.Line;
import org.deskfarm.api.Row;
import org.deskfarm.api.Serial;
import org.deskfarm.api.Text;

/** Readers reuse one object for all records. These stand in for it where a job might keep it. */
final class KeptRecords {
  private record OwnLine(Text text, String file, long lineNumber) implements Line {}

  private long current;

  /** A line that stays as it is. */
  static Line copy(Line line) {
    return new OwnLine(line.text().copy(), line.file(), line.lineNumber());
  }

  /** The row, until {@link #expire} is called. */
  Row lend(Row row) {
    return new LentRow(row);
  }

  void expire() {
    current++;
  }

  /** No proxy, so that the compiler can leave it out for a job that doesn't keep it. */
  private final class LentRow implements Row {
    private final Row row;
    private final long lent = current;

    LentRow(Row row) {
      this.row = row;
    }

    private Row row() {
      if (lent != current) {
        throw new IllegalStateException(
            "A Row is reused, and can't be read after map has returned. Keep a copy of its"
                + " values instead.");
      }
      return row;
    }

    @Override
    public String file() {
      return row().file();
    }

    @Override
    public long lineNumber() {
      return row().lineNumber();
    }

    @Override
    public List<String> columnNames() {
      return row().columnNames();
    }

    @Override
    public boolean has(Column column) {
      return row().has(column);
    }

    @Override
    public boolean isEmpty(Column column) {
      return row().isEmpty(column);
    }

    @Override
    public Text getText(Column column) {
      return row().getText(column);
    }

    @Override
    public Text peekText(Column column) {
      return row().peekText(column);
    }

    @Override
    public String getString(Column column) {
      return row().getString(column);
    }

    @Override
    public long getLong(Column column) {
      return row().getLong(column);
    }

    @Override
    public long getLong(Serial serial) {
      return row().getLong(serial);
    }

    @Override
    public double getDouble(Column column) {
      return row().getDouble(column);
    }

    @Override
    public BigDecimal getDecimal(Column column) {
      return row().getDecimal(column);
    }

    @Override
    public long getScaled(Column column, int decimals) {
      return row().getScaled(column, decimals);
    }

    @Override
    public int getEpochDay(Column column) {
      return row().getEpochDay(column);
    }

    @Override
    public int getYear(Column column) {
      return row().getYear(column);
    }

    @Override
    public LocalDate getDate(Column column) {
      return row().getDate(column);
    }
  }
}
