package org.deskfarm.sql.change;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An UPDATE, or a DELETE if it sets nothing.
 *
 * @param with what comes before the statement's first word
 * @param others the tables of its FROM or USING, if it has any
 */
record Correction(
    String with, String alias, @Nullable Assignments set, String others, String condition)
    implements RowChanges {
  @Override
  public boolean kills() {
    return true;
  }

  @Override
  public boolean bears() {
    return set != null;
  }

  @Override
  public boolean bringsKeys(ChangedTable table) {
    return set != null && ChangedTable.placeIn(set.columns(), table.key().getName()) >= 0;
  }

  @Override
  public String select(ChangedTable table, Describer describer) {
    String start =
        set == null
            ? table.row(
                table.newRow(List.of(), List.of()),
                ChangedTable.NO_NUMBER,
                ChangedTable.position(alias),
                "false")
            : table.rowAt(alias, table.changedRow(alias, set.columns(), set.values()), "true");
    String rows =
        "%s %s FROM %s%s WHERE (%s)"
            .formatted(
                with, start, table.as(alias), others.isEmpty() ? "" : ", " + others, condition);
    // Several matches delete a row once, but would leave an update to chance.
    return set == null && !others.isEmpty() ? "SELECT DISTINCT * FROM (" + rows + ")" : rows;
  }
}
