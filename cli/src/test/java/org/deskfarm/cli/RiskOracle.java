package org.deskfarm.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** The risk job's answer, according to DuckDB. */
public final class RiskOracle {
  static final Path QUERY = Path.of("../examples/src/test/resources/risk.sql");

  private RiskOracle() {}

  /** The lines for a folder of claims, sorted. */
  public static List<String> answer(Path folder) throws IOException, SQLException {
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
        PreparedStatement query = duckDb.prepareStatement(Files.readString(QUERY))) {
      query.setString(1, folder.resolve("*.csv").toString());
      List<String> lines = new ArrayList<>();
      try (ResultSet rows = query.executeQuery()) {
        while (rows.next()) {
          lines.add(rows.getString(1));
        }
      }
      return lines.stream().sorted().toList();
    }
  }
}
