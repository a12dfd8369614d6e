package org.deskfarm.sql.change;

import static java.util.stream.Collectors.joining;

import java.util.List;
import org.deskfarm.format.declared.ClusterHashes;
import org.deskfarm.format.declared.TableNames;

/**
 * Moves rows into new parts. Those of a part that leaves the table whole need not die one by one.
 */
public sealed interface Compaction extends RowChanges {
  String ALIAS = "moved";

  @Override
  default boolean bears() {
    return true;
  }

  @Override
  default boolean bringsKeys(ChangedTable table) {
    return this instanceof OfErased;
  }

  /** The rows of the parts that have erased keys, of which there may be none. */
  record OfErased(List<Integer> parts) implements Compaction {
    @Override
    public boolean kills() {
      return false;
    }

    @Override
    public String select(ChangedTable table, Describer describer) {
      return "%s WHERE %s"
          .formatted(
              moving(table, ChangedTable.NO_NUMBER), parts.isEmpty() ? "false" : isIn(parts));
    }
  }

  /** All the rows of some parts, or of every part if none is given. They keep their order. */
  record OfParts(List<Integer> parts) implements Compaction {
    @Override
    public boolean kills() {
      return false;
    }

    @Override
    public String select(ChangedTable table, Describer describer) {
      return "%s WHERE %s ORDER BY %s"
          .formatted(
              moving(table, ChangedTable.NO_NUMBER),
              parts.isEmpty() ? "true" : isIn(parts),
              ChangedTable.position(ALIAS));
    }
  }

  /**
   * The rows of a clustered table from one hash up to another.
   *
   * @param staying the parts that may have some of them, and other rows too
   */
  record OfHashes(long from, long to, List<Integer> staying) implements Compaction {
    @Override
    public boolean kills() {
      return !staying.isEmpty();
    }

    @Override
    public String select(ChangedTable table, Describer describer) {
      String key =
          ChangedTable.column(ALIAS, table.names().get(table.definition().getClusterKey()));
      return "%s WHERE %s"
          .formatted(
              moving(
                  table,
                  kills()
                      ? "CASE WHEN %s THEN %s END"
                          .formatted(isIn(staying), ChangedTable.position(ALIAS))
                      : ChangedTable.NO_NUMBER),
              to - from == ClusterHashes.COUNT
                  ? "true"
                  : "%s BETWEEN %d AND %d".formatted(ClusterHashes.inSql(key), from, to - 1));
    }
  }

  private static String moving(ChangedTable table, String dying) {
    return table.row(
            table.changedRow(ALIAS, List.of(), List.of()),
            ChangedTable.source(ALIAS),
            dying,
            "true")
        + " FROM "
        + table.as(ALIAS);
  }

  private static String isIn(List<Integer> parts) {
    return parts.stream()
        .map(String::valueOf)
        .collect(
            joining(
                ", ",
                "(%s >> %d) IN (".formatted(ChangedTable.position(ALIAS), TableNames.LINE_BITS),
                ")"));
  }
}
