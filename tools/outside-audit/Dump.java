import java.util.HexFormat;
import java.util.function.Supplier;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Column;
import org.deskfarm.api.CsvJob;
import org.deskfarm.api.Emitter;
import org.deskfarm.api.Output;
import org.deskfarm.api.Row;
import org.deskfarm.api.Serial;

/** Prints every reading of every field, with a question mark for each that is refused. */
public final class Dump extends CsvJob {
  private final Column[] columns = new Column[6];
  private final Serial[] serials = new Serial[6];

  public Dump() {
    for (int number = 0; number < columns.length; number++) {
      columns[number] = Column.named("c" + number);
      serials[number] = Serial.of(columns[number], "P", 10);
    }
  }

  @Override
  public void map(Row row, Emitter emitter) {
    Output out = emitter.output();
    out.append(row.file().replaceAll(".*/", "")).tab().append(row.lineNumber());
    for (int number = 0; number < columns.length; number++) {
      Column column = columns[number];
      Serial serial = serials[number];
      out.tab().append(reading(() -> row.getLong(column)));
      out.comma().append(reading(() -> row.getDate(column)));
      out.comma().append(HexFormat.of().formatHex(row.getString(column).getBytes()));
      out.comma().append(reading(() -> row.getDouble(column)));
      out.comma().append(reading(() -> row.getYear(column)));
      out.comma().append(reading(() -> row.getLong(serial)));
      out.comma().append(reading(() -> row.isEmpty(column)));
    }
    out.endLine();
  }

  private static String reading(Supplier<Object> accessor) {
    try {
      return accessor.get().toString();
    } catch (BadRecordException refused) {
      return "?";
    }
  }
}
