package org.deskfarm.client.put;

import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.scan.RowReader;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.format.text.ColumnNames;
import org.deskfarm.format.wire.TextOptions;

/**
 * Looks for the columns that a put's options name. Older files may lack one, but a name that no
 * file has is a slip.
 */
public final class DeclaredColumns {
  private final PutReadings readings;

  /** The start of the refusal for each name that hasn't been seen. */
  private final Map<String, String> missing = new LinkedHashMap<>();

  public DeclaredColumns(PutReadings readings) {
    this.readings = readings;
    TextOptions given = readings.given();
    if (given != null) {
      given.getTypesList().forEach(type -> expect("--types", type.getName()));
      given.getIndexColumnsList().forEach(name -> expect("--index", name));
    }
  }

  /** Reads the files' headers, from the last, until each name has been found. */
  public void requireAmong(List<SourceFile.Rereadable> files) throws IOException {
    boolean anyHeader = false;
    for (SourceFile.Rereadable file : files.reversed()) {
      TextOptions reading = readings.of(file.name());
      if (missing.isEmpty() || reading == null) {
        return;
      }
      try (InputStream bytes = file.open();
          var rows =
              new RowReader(Source.ofStream(file.origin(), bytes, null, file.size()), reading)) {
        rows.columnNames().forEach(this::found);
        anyHeader |= file.size() > 0;
      } catch (IOException | TaskException _) {
        // It is named as a bad file when it is sent.
      }
    }
    if (anyHeader) {
      requireFound();
    }
  }

  void found(String name) {
    missing.remove(ColumnNames.withoutLayout(name));
  }

  void requireFound() throws IOException {
    if (!missing.isEmpty()) {
      throw new IOException(
          missing.values().iterator().next()
              + ", but no file has such a column. Nothing was stored");
    }
  }

  private void expect(String option, String name) {
    missing.putIfAbsent(ColumnNames.withoutLayout(name), option + " names " + name);
  }
}
