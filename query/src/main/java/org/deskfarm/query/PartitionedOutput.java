package org.deskfarm.query;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.ParquetOutput;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.SqlFragment;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.TypedColumn;

/** An answer that is stored as Parquet, in a folder for each value of some of its columns. */
public final class PartitionedOutput {
  private PartitionedOutput() {}

  /**
   * The plan with its rows in the order of their partitions. So a task writes one file at a time,
   * and only a large partition has several.
   *
   * @throws IllegalArgumentException with a message for the user
   */
  public static QueryPlan of(QueryPlan plan, ParquetOutput parquet) {
    QueryPlan.Builder sorted = plan.toBuilder().setParquet(parquet).clearOrder();
    Set<PlanExpression> unsorted = new LinkedHashSet<>();
    places(StoredColumns.of(plan), parquet)
        .forEach(place -> unsorted.add(PlanExpressions.of(plan.getResults(place))));
    // An order that starts with the partitions stays as it is.
    int first = 0;
    while (first < plan.getOrderCount() && unsorted.remove(plan.getOrder(first).getValue())) {
      sorted.addOrder(plan.getOrder(first++));
    }
    unsorted.forEach(value -> sorted.addOrderBuilder().setValue(value));
    return sorted.addAllOrder(plan.getOrderList().subList(first, plan.getOrderCount())).build();
  }

  /** Some files in the order of their paths, but those of each such answer in that of its rows. */
  public static <T> List<T> inOrderOfRows(List<T> files, Function<T, NamedFile> file) {
    Map<String, List<T>> answers = new LinkedHashMap<>();
    for (T each : files) {
      String path = file.apply(each).getPath();
      int folders = file.apply(each).getManifest().getPartitionsCount();
      String answer =
          folders == 0 ? path : path.replaceFirst("(/[^/]*=[^/]*){" + folders + "}/[^/]*$", "");
      answers.computeIfAbsent(answer, _ -> new ArrayList<>()).add(each);
    }
    // They are numbered, all with as many digits.
    Comparator<T> byName =
        Comparator.comparing(
            file.andThen(NamedFile::getPath)
                .andThen(path -> path.substring(path.lastIndexOf('/') + 1)));
    return answers.values().stream().flatMap(parts -> parts.stream().sorted(byName)).toList();
  }

  /** The columns that name folders, from the top down, with only what a footer could say. */
  public static List<TypedColumn> inFolders(List<TypedColumn> columns, ParquetOutput parquet) {
    return places(columns, parquet).stream()
        .map(place -> columns.get(place).toBuilder().clearGuessed().clearOriginalType().build())
        .toList();
  }

  /** Those of the columns that name folders, from the top down. It throws as {@link #of} does. */
  public static List<Integer> places(List<TypedColumn> columns, ParquetOutput parquet) {
    List<Integer> places =
        parquet.getPartitionByList().stream().map(each -> place(columns, each)).toList();
    if (Set.copyOf(places).size() < places.size()) {
      throw new IllegalArgumentException("--partition-by names a column twice.");
    } else if (places.size() == columns.size()) {
      throw new IllegalArgumentException("--partition-by must leave a column for the files.");
    }
    return places;
  }

  /** The other columns. */
  public static List<TypedColumn> inFiles(List<TypedColumn> columns, ParquetOutput parquet) {
    List<Integer> inFolders = places(columns, parquet);
    return IntStream.range(0, columns.size())
        .filter(place -> !inFolders.contains(place))
        .mapToObj(columns::get)
        .toList();
  }

  /** The same rows, in the types in which they are stored, and then the folders' values as text. */
  public static SqlFragment feeding(
      SqlFragment fragment, List<TypedColumn> columns, ParquetOutput parquet) {
    List<Integer> inFolders = places(columns, parquet);
    List<Map.Entry<Integer, SqlType>> casts = new ArrayList<>();
    IntStream.range(0, columns.size())
        .filter(place -> !inFolders.contains(place))
        .forEach(place -> casts.add(Map.entry(place, SqlTypes.of(columns.get(place)))));
    inFolders.forEach(place -> casts.add(Map.entry(place, SqlTypes.of(SqlType.Kind.VARCHAR))));
    return Fragments.cast(fragment, casts);
  }

  private static int place(List<TypedColumn> columns, String name) {
    int place =
        IntStream.range(0, columns.size())
            .filter(at -> columns.get(at).getName().equalsIgnoreCase(name))
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "--partition-by names " + name + ", which is no column of the answer."));
    TypedColumn column = columns.get(place);
    boolean spelledExactly =
        (ColumnTypes.isExact(column.getType()) && column.getScale() == 0)
            || Set.of(ColumnType.DATE, ColumnType.VARCHAR, ColumnType.BOOLEAN)
                .contains(column.getType());
    if (!spelledExactly) {
      throw new IllegalArgumentException(
          "A folder can't be named by the %s in column %s. Cast it to a whole number, a date or text."
              .formatted(column.getType(), name));
    }
    return place;
  }
}
