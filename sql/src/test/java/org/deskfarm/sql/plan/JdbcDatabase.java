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
  /** Each cell is null, a Double or text. */
  record Answer(List<String> types, List<List<Object>> rows) {}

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

  Answer answer(String statement) {
    var answer = new Answer(new ArrayList<>(), new ArrayList<>());
    try (var running = connection.createStatement()) {
      if (running.execute(statement)) {
        ResultSet result = running.getResultSet();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          answer.types.add(
              result.getMetaData().getColumnTypeName(column).replace("\"NULL\"", "INTEGER"));
        }
        while (result.next()) {
          List<Object> row = new ArrayList<>();
          for (String type : answer.types) {
            row.add(
                type.equals("DOUBLE")
                    ? result.getObject(row.size() + 1)
                    : result.getString(row.size() + 1));
          }
          answer.rows.add(row);
        }
      }
    } catch (SQLException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
    return answer;
  }

  long number(String select) {
    return Long.parseLong(run(select).getFirst().getFirst());
  }

  @Override
  public List<List<String>> run(String statement) {
    return answer(statement).rows.stream()
        .map(row -> row.stream().map(String::valueOf).toList())
        .toList();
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
