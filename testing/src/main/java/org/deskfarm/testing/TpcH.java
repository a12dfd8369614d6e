package org.deskfarm.testing;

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
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;

/** TPC-H's tables, from Trino's generator. */
public final class TpcH {
  public static final int QUERIES = 22;

  private TpcH() {}

  /** Writes a file for each table, and gives by its name the SELECT with which DuckDB reads it. */
  public static Map<String, String> generate(double scale, Path folder) throws IOException {
    Distributions words = Distributions.getDefaultDistributions();
    // The usual pool is 300 MB, and takes seconds to fill.
    var pool = new TextPool((int) Math.min(Math.ceil(scale * 100), 300) << 20, words);
    Map<String, Iterable<? extends TpchEntity>> tables =
        Map.of(
            "customer", new CustomerGenerator(scale, 1, 1, words, () -> pool),
            "orders", new OrderGenerator(scale, 1, 1, words, () -> pool),
            "lineitem", new LineItemGenerator(scale, 1, 1, words, () -> pool),
            "part", new PartGenerator(scale, 1, 1, words, () -> pool),
            "partsupp", new PartSupplierGenerator(scale, 1, 1, () -> pool),
            "supplier", new SupplierGenerator(scale, 1, 1, words, () -> pool),
            "nation", new NationGenerator(words, () -> pool),
            "region", new RegionGenerator(words, () -> pool));
    Map<String, String> selects = new TreeMap<>();
    for (var table : tables.entrySet()) {
      Path file = folder.resolve(table.getKey());
      try (var out = Files.newBufferedWriter(file)) {
        for (TpchEntity row : table.getValue()) {
          String line = row.toLine();
          out.append(line, 0, line.length() - "|".length()).append('\n');
        }
      }
      Map<String, String> types = new LinkedHashMap<>();
      TpchTable.getTable(table.getKey())
          .getColumns()
          .forEach(each -> types.put(each.getColumnName(), type(each)));
      selects.put(table.getKey(), TpcTexts.reading(file, types));
    }
    return selects;
  }

  /** With each table as a path at the top of the store. They count from 1. */
  public static String query(int number) {
    return TpcTexts.withPaths(
        "/tpch/q" + number + ".sql",
        TpchTable.getTables().stream().map(TpchTable::getTableName).toList());
  }

  private static String type(TpchColumn<?> column) {
    return switch (column.getType().getBase()) {
      case IDENTIFIER -> "BIGINT";
      case DOUBLE -> "DECIMAL(15, 2)";
      default -> column.getType().getBase().name();
    };
  }
}
