package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Runs prepared statements on the gateway while their table changes, and afresh on PostgreSQL. */
final class JdbcTwins {
  private static final List<String> STATEMENTS =
      List.of(
          "SELECT max(paid) * ? AS v FROM \"/changing\"",
          "SELECT * FROM \"/changing\" WHERE paid > ?",
          "SELECT * FROM \"/changing\"");
  private static final List<String> TYPES =
      List.of("BIGINT", "INTEGER", "DECIMAL(12,1)", "DECIMAL(12,3)", "DOUBLE PRECISION");

  /** From its sixth run, the driver decodes by what it has been told. */
  private static final int RUNS = 7;

  private JdbcTwins() {}

  static void compare(Farm farm, String gateway, String postgres, long seed) throws Exception {
    var random = new Random(seed);
    try (Connection ours = connect(gateway);
        Connection theirs = connect(postgres);
        Statement changes = theirs.createStatement()) {
      List<PreparedStatement> prepared = new ArrayList<>();
      for (String text : STATEMENTS) {
        prepared.add(ours.prepareStatement(text));
      }
      for (String type : TYPES) {
        List<String> columns =
            new ArrayList<>(List.of("300.126::%s AS paid".formatted(type), "9::BIGINT AS reserve"));
        Collections.shuffle(columns, random);
        String table = " TABLE \"/changing\" AS SELECT " + String.join(", ", columns);
        farm.ok("sql", "CREATE OR REPLACE" + table);
        changes.execute("DROP TABLE IF EXISTS \"/changing\"; CREATE" + table);
        for (int run = 0; run < RUNS * prepared.size(); run++) {
          String text = STATEMENTS.get(run % prepared.size());
          var factor = BigDecimal.valueOf(1 + random.nextInt(200), 2 * random.nextInt(3));
          try (PreparedStatement fresh = theirs.prepareStatement(text)) {
            assertThat(answer(prepared.get(run % prepared.size()), text, factor))
                .as("%s with %s on%s", text, factor, table)
                .isEqualTo(answer(fresh, text, factor));
          }
        }
      }
    }
  }

  private static List<String> answer(PreparedStatement query, String text, BigDecimal factor)
      throws SQLException {
    if (text.contains("?")) {
      query.setBigDecimal(1, factor);
    }
    List<String> cells = new ArrayList<>();
    try (ResultSet rows = query.executeQuery()) {
      while (rows.next()) {
        for (int at = 1; at <= rows.getMetaData().getColumnCount(); at++) {
          var value = new BigDecimal(rows.getObject(at).toString());
          cells.add(rows.getMetaData().getColumnLabel(at) + "=" + value.stripTrailingZeros());
        }
      }
    }
    return cells;
  }

  private static Connection connect(String address) throws SQLException {
    URI at = URI.create(address);
    String[] user = at.getUserInfo().split(":", 2);
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + at.getPort() + at.getPath(), user[0], user[1]);
  }
}
