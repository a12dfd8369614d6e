import java.sql.DriverManager;
import java.sql.SQLException;

/** Runs its argument in DuckDB, and prints the first value of the result. */
final class Duck {
  private Duck() {}

  public static void main(String[] args) throws SQLException {
    try (var connection = DriverManager.getConnection("jdbc:duckdb:");
        var statement = connection.createStatement();
        var result = statement.executeQuery(args[0])) {
      result.next();
      System.out.println(result.getString(1));
    }
  }
}
