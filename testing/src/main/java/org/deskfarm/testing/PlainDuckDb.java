package org.deskfarm.testing;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;

/** DuckDB in one process and with its own readers, to hold a cluster's answers against. */
public final class PlainDuckDb implements AutoCloseable {
  private static final double TOLERANCE = 1e-12;
  private static final Pattern FIELD = Pattern.compile("\\G((?:\"[^\"]*+\")++|[^,\n]*+)[,\n]");

  private final Connection connection;

  public PlainDuckDb() throws SQLException {
    connection = DriverManager.getConnection("jdbc:duckdb:");
    run("SET TimeZone = 'UTC'");
  }

  public synchronized void run(String statement) throws SQLException {
    try (Statement runner = connection.createStatement()) {
      runner.execute(statement);
    }
  }

  /** Gives the number of rows that it has changed. */
  public synchronized long change(String statement) throws SQLException {
    try (Statement runner = connection.createStatement()) {
      return runner.executeUpdate(statement);
    }
  }

  /**
   * Throws unless this CSV has a header and then the statement's rows. Only doubles may differ, in
   * their last digits.
   */
  public synchronized void requireAnswer(String statement, String csv, boolean inOrder)
      throws SQLException {
    String query = "query('" + statement.replace("'", "''") + "')";
    List<List<String>> types = rows("SELECT column_type FROM (DESCRIBE FROM " + query + ")");
    List<List<String>> expected = rows("SELECT COLUMNS(*)::VARCHAR FROM " + query);
    List<String> fields = FIELD.matcher(csv).results().map(field -> field.group(1)).toList();
    List<List<String>> actual = new ArrayList<>();
    for (int from = types.size(); from < fields.size(); from += types.size()) {
      actual.add(fields.subList(from, from + types.size()));
    }
    if (!inOrder) {
      expected.sort(Comparator.comparing(List::toString));
      actual.sort(Comparator.comparing(List::toString));
    }
    if (actual.size() != expected.size()) {
      throw new AssertionError(
          "%s%ngave %d rows for %d".formatted(statement, actual.size(), expected.size()));
    }
    for (int row = 0; row < actual.size(); row++) {
      for (int at = 0; at < types.size(); at++) {
        if (!agree(actual.get(row).get(at), expected.get(row).get(at), types.get(at).get(0))) {
          throw new AssertionError(
              "%s%ngave %s for %s".formatted(statement, actual.get(row), expected.get(row)));
        }
      }
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  /** Each value as a field of CSV. */
  private List<List<String>> rows(String select) throws SQLException {
    List<List<String>> rows = new ArrayList<>();
    try (Statement runner = connection.createStatement();
        ResultSet result = runner.executeQuery(select)) {
      while (result.next()) {
        List<String> row = new ArrayList<>();
        for (int at = 1; at <= result.getMetaData().getColumnCount(); at++) {
          String text = result.getString(at);
          row.add(
              text == null
                  ? ""
                  : text.matches("[^,\"\r\n]+") ? text : '"' + text.replace("\"", "\"\"") + '"');
        }
        rows.add(row);
      }
    }
    return rows;
  }

  private static boolean agree(String actual, String expected, String type) {
    return actual.equals(expected)
        || (type.equals("DOUBLE")
            && actual.matches("-?\\d.*")
            && expected.matches("-?\\d.*")
            && Math.abs(Double.parseDouble(actual) / Double.parseDouble(expected) - 1)
                <= TOLERANCE);
  }
}
