package org.deskfarm.engine.input.infer;

import org.deskfarm.format.table.Table;
import org.deskfarm.format.table.TableColumn;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Prose} of a table's columns. It depends on no other table and no option, so a put
 * finds it on any thread while it reads a chunk back. The file's one judge then needn't unpack that
 * text.
 */
public final class SiftedTable {
  public static final SiftedTable NONE = new SiftedTable(0);

  private final @Nullable Prose[] columns;

  private SiftedTable(int width) {
    columns = new Prose[width];
  }

  public static SiftedTable of(Table table) {
    var sifted = new SiftedTable(table.columnCount());
    for (int place = 0; place < table.columnCount(); place++) {
      TableColumn column = table.column(place);
      if (!column.hasForm() && column.codes() == null) {
        sifted.columns[place] = Prose.in(column.cells(), table.rows());
      }
    }
    return sifted;
  }

  @Nullable Prose column(int place) {
    return place < columns.length ? columns[place] : null;
  }
}
