package org.deskfarm.cli.postgres;

import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.deskfarm.format.wire.SqlColumn;
import org.jspecify.annotations.Nullable;

/** Sends one answer in the forms that its client asked for, all at once or in batches. */
final class PgPortal implements AutoCloseable {
  private final Supplier<PgRows> query;

  /** None for text, one for all columns, or one for each. */
  private final List<Integer> formats;

  private final PgPromise promise;
  private @Nullable PgRows rows;

  /** As it was described, or as its first rows were sent. */
  private @Nullable List<SqlColumn> columns;

  PgPortal(Supplier<PgRows> query, List<Integer> formats, PgPromise promise) {
    this.query = query;
    this.formats = formats;
    this.promise = promise;
  }

  static boolean isBinary(List<Integer> formats, int place) {
    return !formats.isEmpty() && formats.get(Math.min(place, formats.size() - 1)) != 0;
  }

  static void describe(List<SqlColumn> columns, List<Integer> formats, PgWriter out)
      throws IOException {
    var _ = out.int16(columns.size());
    for (int place = 0; place < columns.size(); place++) {
      SqlColumn column = columns.get(place);
      PgType type = PgType.of(column.getType());
      var _ = out.string(column.getName()).int32(0).int16(0).int32(type.oid).int16(type.bytes);
      var _ = out.int32(PgType.modifier(column.getType())).int16(isBinary(formats, place) ? 1 : 0);
    }
    out.send('T');
  }

  /** The query begins at the first call. */
  PgRows rows() {
    if (rows == null) {
      rows = query.get();
    }
    return rows;
  }

  void describe(PgWriter out) throws IOException {
    if (columns == null) {
      columns = promise.tell(rows().columns());
    }
    describe(columns, formats, out);
  }

  /** Sends up to so many rows, and says how many there were. */
  long send(long most, PgWriter out, Runnable check) throws IOException {
    if (columns == null) {
      columns = promise.keep(rows().columns());
    }
    List<PgType> types = columns.stream().map(each -> PgType.of(each.getType())).toList();
    if (!rows().warning().isEmpty()) {
      out.warning(rows().warning());
    }
    long sent = 0;
    for (List<@Nullable String> row; sent < most && (row = rows().next()) != null; sent++) {
      check.run();
      var _ = out.int16(row.size());
      for (int place = 0; place < row.size(); place++) {
        String value = row.get(place);
        var _ = out.value(value == null ? null : encode(value, types.get(place), place));
      }
      out.send('D');
    }
    return sent;
  }

  @Override
  public void close() {
    if (rows != null) {
      rows.close();
    }
  }

  private byte[] encode(String value, PgType type, int place) {
    try {
      return isBinary(formats, place) ? PgValues.binary(type, value) : PgValues.text(type, value);
    } catch (IllegalArgumentException | ArithmeticException e) {
      throw new PgError(PgError.BAD_VALUE, "a value is beyond PostgreSQL's " + type.spelling);
    }
  }
}
