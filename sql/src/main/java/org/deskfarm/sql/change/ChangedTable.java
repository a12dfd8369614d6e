package org.deskfarm.sql.change;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.wire.TableDefinition;
import org.deskfarm.format.wire.TypedColumn;
import org.deskfarm.query.SqlText;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.sql.plan.HiddenColumns;
import org.deskfarm.sql.plan.RefusedStatementException;

/** A table, as the queries that change it spell it. */
public record ChangedTable(String path, TableDefinition definition) {
  static final String NO_NUMBER = "NULL::BIGINT";

  /** The name under which it has its hidden columns. Elsewhere in the statement it has none. */
  public String nameWithHidden() {
    return path + " (to be changed)";
  }

  /**
   * The 60 bits that follow a key's hash in its digest. With the hash, they stand for a key that
   * was erased.
   */
  static String rest(String key) {
    return "('0x' || substr(md5(%s::VARCHAR), 16, 15))::BIGINT".formatted(key);
  }

  /** The name under which it has its dead rows too. */
  public String nameWithDead() {
    return path + " (with its dead rows)";
  }

  public TypedColumn key() {
    return definition.getColumns(definition.getClusterKey());
  }

  static String column(String alias, String name) {
    return alias + "." + SqlText.identifier(name);
  }

  /** See {@link HiddenColumns#SOURCE}. */
  static String source(String alias) {
    return column(alias, HiddenColumns.SOURCE);
  }

  /** See {@link HiddenColumns#ROW}. */
  static String position(String alias) {
    return column(alias, HiddenColumns.ROW);
  }

  int width() {
    return definition.getColumnsCount();
  }

  List<String> names() {
    return definition.getColumnsList().stream().map(TypedColumn::getName).toList();
  }

  String type(int place) {
    return SqlTypes.spell(SqlTypes.of(definition.getColumns(place)));
  }

  String cast(String value, int place) {
    return "CAST((" + value + ") AS " + type(place) + ")";
  }

  /** For a FROM. */
  String as(String alias) {
    return SqlText.identifier(nameWithHidden()) + " AS " + alias;
  }

  /** The places of some columns, each named once. */
  List<Integer> places(List<String> named) {
    List<Integer> places = new ArrayList<>();
    for (String name : named) {
      int place = placeIn(names(), name);
      if (place < 0) {
        throw new RefusedStatementException(
            "%s has no column %s. It has %s.".formatted(path, name, String.join(", ", names())));
      } else if (places.contains(place)) {
        throw new RefusedStatementException("The column " + name + " is given two values.");
      }
      places.add(place);
    }
    return places;
  }

  /** -1 if it isn't there, in any case of letters. */
  static int placeIn(List<String> names, String name) {
    return IntStream.range(0, names.size())
        .filter(place -> names.get(place).equalsIgnoreCase(name))
        .findFirst()
        .orElse(-1);
  }

  /** Each column's value in a new row, which is NULL unless it is named. */
  List<String> newRow(List<String> named, List<String> values) {
    return with(
        IntStream.range(0, width()).mapToObj(place -> cast("NULL", place)).toList(), named, values);
  }

  /** The same in one that takes the place of the row at an alias. */
  List<String> changedRow(String alias, List<String> named, List<String> values) {
    return with(names().stream().map(name -> column(alias, name)).toList(), named, values);
  }

  private List<String> with(List<String> others, List<String> named, List<String> values) {
    if (named.size() != values.size()) {
      throw new RefusedStatementException(
          "The statement gives %d values for %d columns of %s."
              .formatted(values.size(), named.size(), path));
    }
    List<String> row = new ArrayList<>(others);
    List<Integer> places = places(named);
    for (int at = 0; at < places.size(); at++) {
      row.set(places.get(at), cast(values.get(at), places.get(at)));
    }
    return row;
  }

  /**
   * The start of a SELECT of changes. Its names are such that no expression takes one for a column.
   *
   * @param source see {@code TableNames.SOURCE}
   * @param dying the {@code TableNames.ROW} that dies, or NULL
   * @param born whether the values are those of a row that is born
   */
  String row(List<String> values, String source, String dying, String born) {
    List<String> items = Stream.concat(values.stream(), Stream.of(source, dying, born)).toList();
    return IntStream.range(0, items.size())
        .mapToObj(place -> items.get(place) + " AS " + item(place))
        .collect(joining(", ", "SELECT ", ""));
  }

  /** The same for a change to the row at an alias. */
  String rowAt(String alias, List<String> values, String born) {
    return row(values, source(alias), position(alias), born);
  }

  /** The name of one of a {@link #row}'s items. */
  static String item(int place) {
    return "\"item " + place + "\"";
  }
}
