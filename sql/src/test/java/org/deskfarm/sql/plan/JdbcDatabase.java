package org.deskfarm.sql.plan;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import org.deskfarm.sql.TextDatabase;

/** DuckDB through its own driver, which shares no code with the runtime. */
final class JdbcDatabase implements TextDatabase {
  private final Connection connection;

  JdbcDatabase() {
    var settings = new Properties();
    settings.setProperty("threads", "1");
    settings.setProperty("memory_limit", "2GB");
    settings.setProperty("temp_directory", "");
    settings.setProperty("autoinstall_known_extensions", "false");
    try {
      connection = DriverManager.getConnection("jdbc:duckdb:", settings);
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public List<List<String>> run(String statement) {
    List<List<String>> rows = new ArrayList<>();
    try (var running = connection.createStatement()) {
      ResultSet result = running.execute(statement) ? running.getResultSet() : null;
      while (result != null && result.next()) {
        List<String> row = new ArrayList<>();
        while (row.size() < result.getMetaData().getColumnCount()) {
          row.add(result.getString(row.size() + 1));
        }
        rows.add(row);
      }
    } catch (SQLException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
    return rows;
  }

  @Override
  public TextDatabase another() {
    return new JdbcDatabase();
  }

  long number(String select) {
    return Long.parseLong(run(select).getFirst().getFirst());
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }
}
