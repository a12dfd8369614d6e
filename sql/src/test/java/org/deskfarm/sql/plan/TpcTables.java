package org.deskfarm.sql.plan;

import static java.util.stream.Collectors.joining;

import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpcds.Table;
import io.trino.tpcds.column.Column;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.testing.TpcH;
import org.deskfarm.testing.TpcTexts;

/** The tables of TPC-H or TPC-DS, from Trino's generators. */
final class TpcTables implements AutoCloseable {
  /** There are 1.9 million at any scale. Keys are folded into the first ones, to save time. */
  private static final int DEMOGRAPHICS = 19_600;

  final Twins twins = new Twins();
  private final List<String> names = new ArrayList<>();
  private final Path folder;

  private TpcTables(Path folder) {
    this.folder = folder;
  }

  static TpcTables h(double scale, Path folder) throws IOException {
    var tables = new TpcTables(folder);
    TpcH.generate(scale, folder).forEach(tables::add);
    return tables;
  }

  static TpcTables ds(double scale, Path folder) throws IOException {
    var tables = new TpcTables(folder);
    Session session = Session.getDefaultSession().withScale(scale);
    for (Table table : Table.getBaseTables()) {
      if (!table.isChild() && table != Table.DBGEN_VERSION) {
        // Each sale comes with its return, if it has one.
        List<List<String>> lines = List.of(new ArrayList<>(), new ArrayList<>());
        Results all =
            table == Table.CUSTOMER_DEMOGRAPHICS
                ? Results.constructResults(table, 1, DEMOGRAPHICS, session)
                : Results.constructResults(table, session);
        for (List<List<String>> rows : all) {
          IntStream.range(0, rows.size())
              .forEach(
                  at -> lines.get(at).add(line(at == 0 ? table : table.getChild(), rows.get(at))));
        }
        tables.addDs(table, lines.getFirst());
        if (table.hasChild()) {
          tables.addDs(table.getChild(), lines.getLast());
        }
      }
    }
    return tables;
  }

  /** One of Apache Spark's texts, with its tables as paths. */
  String statement(String resource) {
    return TpcTexts.withPaths(resource, names);
  }

  @Override
  public void close() {
    twins.close();
  }

  private void addDs(Table table, List<String> lines) throws IOException {
    Map<String, String> types = new LinkedHashMap<>();
    Stream.of(table.getColumns()).forEach(column -> types.put(column.getName(), type(column)));
    add(
        table.getName(),
        TpcTexts.reading(Files.write(folder.resolve(table.getName()), lines), types));
  }

  private void add(String name, String select) {
    names.add(name);
    twins.with("/" + name, select);
  }

  private static String line(Table table, List<String> cells) {
    Column[] columns = table.getColumns();
    return IntStream.range(0, cells.size())
        .mapToObj(
            at ->
                cells.get(at) != null && columns[at].getName().endsWith("cdemo_sk")
                    ? "" + (Long.parseLong(cells.get(at)) % DEMOGRAPHICS + 1)
                    : Objects.toString(cells.get(at), ""))
        .collect(joining("|"));
  }

  private static String type(Column column) {
    var type = column.getType();
    return switch (type.getBase()) {
      case IDENTIFIER -> "BIGINT";
      case DECIMAL ->
          "DECIMAL(%s, %s)"
              .formatted(type.getPrecision().orElseThrow(), type.getScale().orElseThrow());
      default -> type.getBase().name();
    };
  }
}
