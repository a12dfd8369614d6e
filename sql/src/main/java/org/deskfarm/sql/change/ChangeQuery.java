package org.deskfarm.sql.change;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.format.declared.ChangeColumns.Fate;
import org.deskfarm.format.declared.ClusterHashes;
import org.deskfarm.format.declared.TableNames;
import org.deskfarm.query.SqlText;

/** The SELECT that a change runs as. Its columns are those of {@code ChangeColumns}. */
public final class ChangeQuery {
  private static final String NO_NEWS = ", NULL::INTEGER, NULL::INTEGER[], NULL::VARCHAR";

  private ChangeQuery() {}

  /**
   * What a change reads beside the rows.
   *
   * @param vectors the table's folders of them, the oldest first
   * @param erased the keys that no row may be born with
   * @param notesErased whether it stores those anew
   */
  public record Beside(List<Vectors> vectors, ErasedKeys erased, boolean notesErased) {}

  /**
   * A folder of vectors.
   *
   * @param rewritten whether all of it is written anew, and not only what gains a line. If so, all
   *     later ones must be too
   */
  public record Vectors(String path, boolean rewritten) {}

  /** Gives the SELECT that stands for a change. */
  public static String of(
      ChangedTable table, RowChanges changes, Beside beside, RowChanges.Describer describer)
      throws IOException, InterruptedException {
    String rows = changes.select(table, describer);
    boolean sorted = table.definition().hasClusterKey() && changes.bears();
    String order = sorted ? order(table) : "";
    ErasedKeys barring = sorted && changes.bringsKeys(table) ? beside.erased : ErasedKeys.NONE;
    if (!changes.kills()) {
      return born(table, "(" + rows + ")", "", barring, sorted)
          + (beside.notesErased ? noted(table, beside.erased) : "")
          + order;
    }
    String news = news(table, beside.vectors, sorted);
    return "WITH \"the changes\" AS (%s) %s%s"
        .formatted(
            rows,
            changes.bears()
                ? "%s WHERE %s UNION ALL %s"
                    .formatted(
                        born(table, "\"the changes\"", NO_NEWS, barring, sorted),
                        ChangedTable.item(table.width() + 2),
                        news)
                : news,
            order);
  }

  /**
   * Columns tend to be declared from the whole to the part, as a policy and then a claim. So a
   * key's rows follow the next column, which packs them better and lets a combiner fold a busy
   * key's.
   */
  private static String order(ChangedTable table) {
    int next = table.definition().getClusterKey() + 1;
    return " ORDER BY " + (table.width() + 2) + (next < table.width() ? ", " + (next + 1) : "");
  }

  private static String born(
      ChangedTable table, String rows, String more, ErasedKeys erased, boolean sorted) {
    String key = ChangedTable.item(table.definition().getClusterKey());
    String fate = fate(table, Fate.INSERTED, Fate.REPLACES);
    boolean bars = !erased.equals(ErasedKeys.NONE);
    return "SELECT %s, %s, %s%s FROM %s%s"
        .formatted(
            IntStream.rangeClosed(0, table.width())
                .mapToObj(ChangedTable::item)
                .collect(joining(", ")),
            sorted ? ClusterHashes.inSql(key) : "0::BIGINT",
            bars
                ? "CASE WHEN erased.hash IS NULL THEN %s ELSE %s END"
                    .formatted(fate, fate(table, Fate.BARRED, Fate.REFUSED))
                : fate,
            more,
            rows,
            bars ? " LEFT JOIN " + erased.matching(key) : "");
  }

  private static String fate(ChangedTable table, Fate ofNew, Fate ofReplacing) {
    return "CASE WHEN %s IS NULL THEN %d ELSE %d END"
        .formatted(ChangedTable.item(table.width() + 1), ofNew.number(), ofReplacing.number());
  }

  private static String noted(ChangedTable table, ErasedKeys erased) {
    return erased.equals(ErasedKeys.NONE)
        ? ""
        : " UNION ALL SELECT %s, rest, hash, %d FROM (%s)"
            .formatted(
                String.join(", ", table.newRow(List.of(), List.of())),
                Fate.ERASED_KEY.number(),
                erased.query());
  }

  /** One row for each part, so that any task can write that part's vector. */
  private static String news(ChangedTable table, List<Vectors> vectors, boolean sorted) {
    String dying = ChangedTable.item(table.width() + 1);
    String part = "(%s >> %d)::INTEGER".formatted(dying, TableNames.LINE_BITS);
    var earlier = new StringBuilder();
    for (int age = 0; age < vectors.size(); age++) {
      earlier.append(
          " UNION ALL SELECT part, NULL, vector, %d FROM %s%s"
              .formatted(
                  age,
                  SqlText.identifier(vectors.get(age).path),
                  vectors.get(age).rewritten
                      ? ""
                      : " WHERE part IN (SELECT " + part + " FROM \"the changes\")"));
    }
    return """
    SELECT %1$s, NULL::BIGINT, %2$s, 0, part, list(line ORDER BY line) FILTER (line IS NOT NULL), arg_max(vector, age)
    FROM (
      SELECT %4$s AS part, (%3$s & %5$d)::INTEGER AS line, NULL::VARCHAR AS vector, -1 AS age
      FROM "the changes" WHERE %3$s IS NOT NULL %6$s)
    GROUP BY part
    """
        .formatted(
            String.join(", ", table.newRow(List.of(), List.of())),
            sorted ? ClusterHashes.inSql("part") : "0::BIGINT",
            dying,
            part,
            (1L << TableNames.LINE_BITS) - 1,
            earlier);
  }
}
