package org.deskfarm.sql.plan;

import static java.util.stream.Collectors.joining;

import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpcds.Table;
import io.trino.tpcds.column.Column;
import io.trino.tpch.CustomerGenerator;
import io.trino.tpch.Distributions;
import io.trino.tpch.LineItemGenerator;
import io.trino.tpch.NationGenerator;
import io.trino.tpch.OrderGenerator;
import io.trino.tpch.PartGenerator;
import io.trino.tpch.PartSupplierGenerator;
import io.trino.tpch.RegionGenerator;
import io.trino.tpch.SupplierGenerator;
import io.trino.tpch.TextPool;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.query.SqlText;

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
    Distributions words = Distributions.getDefaultDistributions();
    // The usual pool is 300 MB, and takes seconds to fill.
    var pool = new TextPool(1 << 20, words);
    tables.addH("customer", new CustomerGenerator(scale, 1, 1, words, () -> pool));
    tables.addH("orders", new OrderGenerator(scale, 1, 1, words, () -> pool));
    tables.addH("lineitem", new LineItemGenerator(scale, 1, 1, words, () -> pool));
    tables.addH("part", new PartGenerator(scale, 1, 1, words, () -> pool));
    tables.addH("partsupp", new PartSupplierGenerator(scale, 1, 1, () -> pool));
    tables.addH("supplier", new SupplierGenerator(scale, 1, 1, words, () -> pool));
    tables.addH("nation", new NationGenerator(words, () -> pool));
    tables.addH("region", new RegionGenerator(words, () -> pool));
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
    String text =
        StatementFiles.text(resource)
            .replaceAll("--.*", "")
            .replace("with revenue", "WITH revenue")
            .replaceAll("c_last_review_date\\b", "$0_sk")
            .replace('`', '"')
            .replaceAll("(?i)\\b(returns|at)\\b", "\"$1\"");
    return names.stream()
        .filter(text::contains)
        .map(name -> "%s AS NOT MATERIALIZED (FROM '/%s')".formatted(name, name))
        .collect(
            joining(
                ", ",
                "WITH ",
                text.stripLeading().startsWith("WITH")
                    ? text.replaceFirst("WITH", ",")
                    : "\n" + text));
  }

  @Override
  public void close() {
    twins.close();
  }

  private void addH(String name, Iterable<? extends TpchEntity> rows) throws IOException {
    List<String> lines = new ArrayList<>();
    rows.forEach(row -> lines.add(row.toLine().replaceFirst("\\|$", "")));
    add(name, TpchTable.getTable(name).getColumns().stream().map(TpcTables::declared), lines);
  }

  private void addDs(Table table, List<String> lines) throws IOException {
    add(table.getName(), Stream.of(table.getColumns()).map(TpcTables::declared), lines);
  }

  private void add(String name, Stream<String> columns, List<String> lines) throws IOException {
    Path file = Files.write(folder.resolve(name), lines);
    names.add(name);
    twins.with(
        "/" + name,
        "FROM read_csv(%s, delim = '|', header = false, auto_detect = false, columns = {%s})"
            .formatted(SqlText.literal(file.toString()), columns.collect(joining(", "))));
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

  private static String declared(TpchColumn<?> column) {
    return declared(
        column.getColumnName(),
        switch (column.getType().getBase()) {
          case IDENTIFIER -> "BIGINT";
          case DOUBLE -> "DECIMAL(15, 2)";
          default -> column.getType().getBase().name();
        });
  }

  private static String declared(Column column) {
    var type = column.getType();
    return declared(
        column.getName(),
        switch (type.getBase()) {
          case IDENTIFIER -> "BIGINT";
          case DECIMAL ->
              "DECIMAL(%s, %s)"
                  .formatted(type.getPrecision().orElseThrow(), type.getScale().orElseThrow());
          default -> type.getBase().name();
        });
  }

  private static String declared(String name, String type) {
    return name + ": '" + type + "'";
  }
}
