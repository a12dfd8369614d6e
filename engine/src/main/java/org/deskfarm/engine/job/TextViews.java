package org.deskfarm.engine.job;

import java.util.Arrays;
import org.deskfarm.api.Text;
import org.deskfarm.engine.shuffle.Rows;

/** One reused {@link Text} for each field of a record. */
final class TextViews {
  private final Text[] views;

  TextViews(int fields) {
    views = new Text[fields];
    Arrays.setAll(views, _ -> new Text());
  }

  Text of(int field, byte[] bytes, int offset, int length) {
    return views[field].wrap(bytes, offset, length);
  }

  Text of(Rows rows, int row, int field) {
    long cell = rows.cell(row, field);
    return of(field, rows.text(), Rows.offset(cell), Rows.length(cell));
  }
}
