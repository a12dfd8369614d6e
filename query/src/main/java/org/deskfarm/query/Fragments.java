package org.deskfarm.query;

import static java.util.stream.Collectors.joining;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlFragment;
import org.deskfarm.format.wire.SqlSource;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SqlType.Kind;

/** Fragments that a task makes of those that it was given. */
public final class Fragments {
  /**
   * Of an answer that went through a function: the pieces of each thing that it gave, and a NULL.
   */
  public static final List<SqlColumn> FUNCTION_OUTPUT =
      List.of(SqlColumn.newBuilder().setType(SqlTypes.of(Kind.BLOB)).build());

  private static final SqlColumn TEXT =
      SqlColumn.newBuilder().setType(SqlTypes.of(Kind.VARCHAR)).build();

  private Fragments() {}

  /** The same rows in the same order, with each value as DuckDB spells it. */
  public static SqlFragment asText(SqlFragment fragment) {
    return fragment.toBuilder()
        .setSelect(
            "SELECT COLUMNS(*)::VARCHAR FROM (" + fragment.getSelect() + ")" + alias(fragment))
        .clearColumns()
        .addAllColumns(texts(fragment.getColumnsCount()))
        .build();
  }

  /** The same for the first so many columns, after which come some in their own types. */
  public static SqlFragment asText(SqlFragment fragment, int texts, List<Integer> typed) {
    String items =
        Stream.concat(
                IntStream.range(0, texts).mapToObj(place -> "c" + place + "::VARCHAR"),
                typed.stream().map(place -> "c" + place))
            .collect(joining(", "));
    return fragment.toBuilder()
        .setSelect("SELECT " + items + " FROM (" + fragment.getSelect() + ")" + alias(fragment))
        .clearColumns()
        .addAllColumns(texts(texts))
        .addAllColumns(typed.stream().map(fragment::getColumns).toList())
        .build();
  }

  /** The same rows, with the columns at these places in these types. */
  static SqlFragment cast(SqlFragment fragment, List<Map.Entry<Integer, SqlType>> casts) {
    String items =
        casts.stream()
            .map(each -> "c" + each.getKey() + "::" + SqlTypes.spell(each.getValue()))
            .collect(joining(", "));
    SqlFragment.Builder cast =
        fragment.toBuilder()
            .setSelect("SELECT " + items + " FROM (" + fragment.getSelect() + ")" + alias(fragment))
            .clearColumns();
    casts.forEach(each -> cast.addColumnsBuilder().setType(each.getValue()));
    return cast.build();
  }

  public static List<SqlColumn> texts(int columns) {
    return Collections.nCopies(columns, TEXT);
  }

  /**
   * Of what a map fragment sent: how many rows, and their commonest key as text. It needs little
   * memory.
   */
  public static SqlFragment busiestKey(SqlFragment map) {
    String key =
        map.getKeysList().stream()
            .map(place -> "coalesce(left(c" + place + "::VARCHAR, 200), 'NULL')")
            .collect(joining(" || ', ' || "));
    return SqlFragment.newBuilder()
        .setSelect("SELECT count(*), approx_top_k(" + key + ", 10)[1] FROM source(0)" + alias(map))
        .addSources(SqlSource.newBuilder().addAllColumns(map.getColumnsList()))
        .addColumns(SqlColumn.newBuilder().setType(SqlTypes.of(Kind.BIGINT)))
        .addColumns(TEXT)
        .build();
  }

  private static String alias(SqlFragment fragment) {
    return IntStream.range(0, fragment.getColumnsCount())
        .mapToObj(place -> "c" + place)
        .collect(joining(", ", " t(", ")"));
  }
}
