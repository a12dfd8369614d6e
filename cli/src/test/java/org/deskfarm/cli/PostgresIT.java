package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TimeZone;
import java.util.concurrent.FutureTask;
import org.deskfarm.cli.jobs.JobWatch;
import org.deskfarm.cli.postgres.PostgresServer;
import org.deskfarm.cli.text.Terminal;
import org.deskfarm.client.Cluster;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;
import org.postgresql.util.PGobject;

/** PostgreSQL's own JDBC driver on the gateway of an analyst, bob. */
final class PostgresIT {
  private static final String PASSWORD = "sesame";

  @TempDir static Path folder;
  private static Farm farm;
  private static Cluster bob;
  private static PostgresServer server;
  private static int port;

  @BeforeAll
  static void start() throws Exception {
    farm = Farm.start(folder, 4);
    try (var twins = new SqlTwins(farm, folder)) {
      twins.put("paid", "SELECT i AS id, DATE '2024-01-01' + i::INT AS day FROM range(5000) t(i)");
      twins.put("wages", "SELECT i AS clerk, 100 AS wage FROM range(3) t(i)");
      twins.ok(List.of("user", "add", "bob", "--out", folder.resolve("bob.profile").toString()));
      twins.ok(List.of("share", "/paid", "--with", "bob"));
    }
    bob = Cluster.connect(folder.resolve("bob.profile"), Duration.ofMinutes(3));
    server = serve(bob);
    port = URI.create(server.address()).getPort();
  }

  private static PostgresServer serve(Cluster user) throws IOException {
    var unread = new ByteArrayOutputStream();
    return new PostgresServer(0, PASSWORD, user, new JobWatch(new Terminal(unread, unread, false)));
  }

  @AfterAll
  static void stop() throws Exception {
    try (Farm _ = farm;
        Cluster _ = bob) {
      server.close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"binaryTransfer=false", "prepareThreshold=-1"})
  void valuesComeBackAsTheyWentInTextAndInBinary(String option) throws Exception {
    List<Object> values =
        List.of(
            true,
            -7,
            1L << 40,
            -1.5e300,
            Double.NEGATIVE_INFINITY,
            "it's; \u00e9 $1",
            LocalDate.of(1999, 12, 31),
            LocalDateTime.of(2031, 2, 3, 4, 5, 6, 789_000),
            new BigDecimal("-12345678.00901"),
            new BigDecimal("0.0005"),
            new byte[] {0, '\\', 'x', -1});
    List<String> types =
        List.of(
            "BOOLEAN",
            "INTEGER",
            "BIGINT",
            "DOUBLE",
            "DOUBLE",
            "VARCHAR",
            "DATE",
            "TIMESTAMP",
            "DECIMAL(20,5)",
            "DECIMAL(9,4)",
            "BLOB");
    try (Connection connection = connect(PASSWORD, option);
        PreparedStatement query =
            connection.prepareStatement("SELECT ?::" + String.join(", ?::", types) + ", NULL")) {
      for (int at = 0; at < values.size(); at++) {
        query.setObject(at + 1, values.get(at));
      }
      try (ResultSet row = query.executeQuery()) {
        assertThat(row.next()).isTrue();
        for (int at = 0; at < values.size(); at++) {
          Object got =
              values.get(at) instanceof byte[]
                  ? row.getBytes(at + 1)
                  : row.getObject(at + 1, values.get(at).getClass());
          assertThat(got).isEqualTo(values.get(at));
        }
        assertThat(row.getObject(values.size() + 1)).isNull();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "prepareThreshold=-1", "preferQueryMode=simple"})
  void parametersMeanWhatTheyDoInPostgreSql(String option) throws Exception {
    try (Connection connection = connect(PASSWORD, option);
        PreparedStatement query =
            connection.prepareStatement(
                "SELECT id, ?, ? * 1, INTERVAL 3 DAY FROM \"/paid\" WHERE day = ?")) {
      query.setString(1, "007");
      query.setBigDecimal(2, new BigDecimal("1.23456"));
      query.setDate(
          3,
          java.sql.Date.valueOf("2024-03-01"),
          Calendar.getInstance(TimeZone.getTimeZone("GMT+9")));
      try (ResultSet row = query.executeQuery()) {
        assertThat(row.next()).isTrue();
        assertThat(
                List.of(
                    row.getString(1),
                    row.getString(2),
                    row.getString(3),
                    row.getObject(4).toString()))
            .containsExactly("60", "007", "1.23456", "3 days");
      }
    }
  }

  @Test
  void aPreparedStatementGivesPostgreSqlsAnswersWhileItsTableChanges() throws Exception {
    try (var postgres = new RealPostgres();
        Cluster owner = farm.connect();
        PostgresServer gateway = serve(owner)) {
      JdbcTwins.compare(farm, gateway.address(), postgres.address, 1);
    }
  }

  @Test
  void odbcPsycopgAndSqlAlchemyGetPostgreSqlsAnswers() throws Exception {
    AnalystTools.assumeInstalled();
    Optional<Path> odbc = RealPostgres.odbcDriver();
    assumeTrue(odbc.isPresent(), "Skipped for want of psqlODBC: see CONTRIBUTING.md");
    try (var postgres = new RealPostgres();
        Cluster owner = farm.connect();
        PostgresServer gateway = serve(owner)) {
      var variables =
          Map.of(
              "GATEWAY", gateway.address(),
              "POSTGRES", postgres.address,
              "ODBC_DRIVER", odbc.orElseThrow().toString(),
              "DESKFARM_PROFILE", farm.profile().toString());
      AnalystTools.bash(folder, variables, "python \"$SCRIPTS/twins.py\" 1");
    }
  }

  @Test
  @KnownBug(
      slug = "column_cast_to_numeric_keeps_twelve_decimals",
      rank = Rank.WRONG_ANSWER,
      summary =
          "On the PostgreSQL port, a column that is cast to a bare NUMERIC is rounded to 12"
              + " decimals. PostgreSQL keeps them all.",
      failsWith = "digits of the column")
  void aCastToNumericKeepsAllOfAColumnsDigits() throws Exception {
    try (Connection connection = connect(PASSWORD, "");
        Statement query = connection.createStatement();
        ResultSet row =
            query.executeQuery("SELECT x::numeric FROM (VALUES (0.00000000000012)) t(x)")) {
      assertThat(row.next()).isTrue();
      assertThat(row.getBigDecimal(1)).as("digits of the column").isEqualByComparingTo("1.2e-13");
    }
  }

  @Test
  @KnownBug(
      slug = "jdbc_session_is_in_utc",
      rank = Rank.WRONG_ANSWER,
      summary =
          "Through JDBC, a statement takes the date or hour of a TIMESTAMPTZ in UTC. PostgreSQL"
              + " takes it in the zone of the client's PC.",
      failsWith = "date in the client's zone")
  void theZoneThatJdbcSendsIsObeyed() throws Exception {
    TimeZone usual = TimeZone.getDefault();
    TimeZone.setDefault(TimeZone.getTimeZone("Europe/London"));
    try (Connection connection = connect(PASSWORD, "");
        Statement query = connection.createStatement();
        ResultSet rows =
            query.executeQuery("SELECT TIMESTAMPTZ '2024-06-30 23:30:00+00'::DATE::VARCHAR AS d")) {
      assertThat(column(rows, "d")).as("date in the client's zone").containsExactly("2024-07-01");
    } finally {
      TimeZone.setDefault(usual);
    }
  }

  @Test
  @KnownBug(
      slug = "sqlalchemy_floor_division_keeps_fraction",
      rank = Rank.WRONG_ANSWER,
      summary =
          "Through the PostgreSQL port, SQLAlchemy's `a // b` of whole numbers keeps the fraction:"
              + " 7 // 2 is 3.5. Write `func.floor(a / b)`.",
      failsWith = "quotient of 7 and 2.*3\\.5")
  void sqlAlchemysFloorDivisionGivesAWholeNumber() throws Exception {
    AnalystTools.assumeInstalled();
    String script =
        """
        python - <<'END'
        import os, sqlalchemy as sa
        url = os.environ["GATEWAY"].replace("postgresql:", "postgresql+psycopg:")
        half = sa.select(sa.column("n", sa.Integer) // 2).select_from(sa.text("(VALUES (7)) t(n)"))
        with sa.create_engine(url).connect() as link:
            print(link.scalar(half))
        END
        """;
    String quotient = AnalystTools.bash(folder, Map.of("GATEWAY", server.address()), script).out();
    assertThat(new BigDecimal(quotient.strip()))
        .as("quotient of 7 and 2")
        .isEqualByComparingTo("3");
  }

  @Test
  void quotedNumbersMeanWhatTheirPlacesWant() throws Exception {
    String band = "CASE WHEN c IN ('1.10', '1.20') THEN 'a' ELSE 'b' END";
    String ids = " FROM (VALUES (1), (2)) t(id) ";
    assertThat(
            answers("SELECT " + band + " AS v FROM (VALUES ('1.1'), ('x')) t(c) GROUP BY " + band))
        .containsExactly("b");
    assertThat(answers("SELECT id AS v" + ids + "WHERE '1.5' < id")).containsExactly("2");
    assertThat(answers("SELECT id AS v, 0 AS pivot_id" + ids + "WHERE id > '1.5'"))
        .containsExactly("2");
    assertThat(answers("SELECT v" + ids + "JOIN (VALUES ('01', '0.5')) m(v, w) ON v::int = id"))
        .containsExactly("01");
    assertThat(
            answers(
                "SELECT CASE WHEN id = 1 THEN '1.1' ELSE '1.10' END AS v"
                    + ids
                    + "ORDER BY v::numeric, v"))
        .containsExactly("1.1", "1.10");
  }

  @ParameterizedTest
  @ValueSource(strings = {"n::numeric * n::numeric * n::numeric", "n * 100000000::numeric"})
  @KnownBug(
      slug = "numeric_casts_now_overflow",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "On the PostgreSQL port, a product of three columns that are cast to a bare NUMERIC"
              + " overflows above 100, and `n * 100::numeric` overflows as whole numbers do. Cast"
              + " to a NUMERIC with a size.",
      failsWith = "Overflow")
  void aCastToNumericLeavesRoomForProducts(String product) throws Exception {
    assertThat(answers("SELECT " + product + " AS v FROM (VALUES (50)) t(n)")).hasSize(1);
  }

  @Test
  @KnownBug(
      slug = "quoted_fraction_spoils_heading",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "On the PostgreSQL port, an unnamed column such as `code = '1.10'` has getvariable in its"
              + " heading, in place of the text. Name it with AS.",
      failsWith = "heading of the column")
  void aHeadingKeepsItsQuotedFraction() throws Exception {
    try (Connection connection = connect(PASSWORD, "");
        Statement query = connection.createStatement();
        ResultSet row = query.executeQuery("SELECT c = '1.10' FROM (VALUES ('x')) t(c)")) {
      assertThat(row.getMetaData().getColumnLabel(1))
          .as("heading of the column")
          .doesNotContain("getvariable");
    }
  }

  private static List<String> answers(String statement) throws Exception {
    try (Connection connection = connect(PASSWORD, "");
        Statement query = connection.createStatement();
        ResultSet rows = query.executeQuery(statement)) {
      return column(rows, "v");
    }
  }

  @Test
  void listsAndBytesAreReadInEachOfTheirSpellings() throws Exception {
    try (Connection connection = connect(PASSWORD, "");
        PreparedStatement query =
            connection.prepareStatement("SELECT array_to_string(?, '|') || hex(?)")) {
      List<String> typed = List.of("_text", "{ motor , a b\\,c, \" d \"}", "bytea", "ab\\\\\\001");
      for (int at = 0; at < 2; at++) {
        var value = new PGobject();
        value.setType(typed.get(2 * at));
        value.setValue(typed.get(2 * at + 1));
        query.setObject(at + 1, value);
      }
      try (ResultSet row = query.executeQuery()) {
        assertThat(row.next()).isTrue();
        assertThat(row.getString(1)).isEqualTo("motor|a b,c| d 61625C01");
      }
    }
  }

  @Test
  void aTableIsReadInBatchesThroughAKilledLeader() throws Exception {
    try (Connection connection = connect(PASSWORD, "");
        Statement query = connection.createStatement()) {
      connection.setAutoCommit(false);
      query.setFetchSize(700);
      for (int round = 0; round < 2; round++) {
        try (ResultSet rows = query.executeQuery("SELECT id FROM public.\"/paid\" ORDER BY id")) {
          if (round == 0) {
            int leader = farm.leader();
            farm.awaitQuorumWithout(Set.of(leader));
            farm.peer(leader).crash();
          }
          assertThat(column(rows, "id")).hasSize(5000).startsWith("0").endsWith("4999");
        }
      }
    } finally {
      farm.up();
    }
  }

  @Test
  void theUserSeesAndReadsOnlyWhatIsSharedAndChangesNothing() throws Exception {
    assertThatThrownBy(() -> connect("guess", "")).hasMessageContaining("authentication failed");
    try (Connection connection = connect(PASSWORD, "");
        Statement query = connection.createStatement();
        ResultSet tables = connection.getMetaData().getTables(null, null, "%", null);
        ResultSet columns = connection.getMetaData().getColumns(null, "public", "/paid", "%")) {
      assertThat(column(tables, "TABLE_NAME")).containsExactly("/paid");
      assertThat(column(columns, "TYPE_NAME")).containsExactly("int8", "date");
      assertThatThrownBy(() -> query.execute("FROM '/wages'")).hasMessageContaining("not shared");
      assertThatThrownBy(() -> query.execute("CREATE TABLE '/copy' AS FROM '/paid'"))
          .hasMessageContaining("only reads");
      assertThatThrownBy(() -> query.execute("FROM pg_class, read_text('" + folder + "/paid.csv')"))
          .hasMessageContaining("Permission");
    }
  }

  @Test
  void cancellingEndsTheQuerysJob() throws Exception {
    try (Connection connection = connect(PASSWORD, "");
        Statement query = connection.createStatement()) {
      var endless =
          new FutureTask<>(() -> query.execute("SELECT sum(hash(range)) FROM range(1e12::BIGINT)"));
      Thread.ofPlatform().start(endless);
      Farm.eventually("it runs", () -> endless.isDone() || hasJobThatIs(JobState.RUNNING));
      query.cancel();

      assertThatThrownBy(endless::get).hasMessageContaining("canceling statement");
      Farm.eventually("its job is cancelled", () -> hasJobThatIs(JobState.CANCELLED));
      assertThat(query.execute("SELECT 1")).isTrue();
    }
  }

  /** A read that timed out would fail it, so each connection was closed. */
  @Test
  void damagedMessagesGetErrorsOrEndTheirConnectionsAndNoOthers() throws Exception {
    var random = new Random(1);
    for (int round = 0; round < 300; round++) {
      byte[] sent = extendedQuery();
      for (int flips = 1 + random.nextInt(3); flips > 0; flips--) {
        sent[random.nextInt(sent.length)] = (byte) random.nextInt(256);
      }
      try (Connection connection = connect(PASSWORD, "");
          Socket socket =
              round % 4 == 0
                  ? new Socket(InetAddress.ofLiteral("127.0.0.1"), port)
                  : socketOf(connection)) {
        socket.setSoTimeout(60_000);
        socket.getOutputStream().write(sent);
        socket.shutdownOutput();
        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
            .doesNotContain("XX000");
      } catch (SocketException reset) {
        // It was closed before all was read.
      }
    }
    try (Connection connection = connect(PASSWORD, "");
        Socket socket = socketOf(connection)) {
      socket.getOutputStream().write(new byte[] {'Q', 0x7f, 0, 0, 0});
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).contains("08P01");
    }
  }

  /** Parse, Bind with a binary number, Describe, Execute and Sync. */
  private static byte[] extendedQuery() throws IOException {
    var bytes = new ByteArrayOutputStream();
    var out = new DataOutputStream(bytes);
    for (String message :
        List.of(
            "P\0SET x = $1\0\0\1\0\0\6\244",
            "B\0\0\0\1\0\1\0\1\0\0\0\12\0\1\0\0\0\0\0\0\0\7\0\0",
            "DP\0",
            "E\0\0\0\0\0",
            "S")) {
      out.writeBytes(message.substring(0, 1));
      out.writeInt(message.length() + 3);
      out.writeBytes(message.substring(1));
    }
    return bytes.toByteArray();
  }

  /** The driver has given the password on it. */
  private static Socket socketOf(Connection connection) throws Exception {
    var stream = QueryExecutorBase.class.getDeclaredField("pgStream");
    stream.setAccessible(true);
    return ((PGStream) stream.get(connection.unwrap(BaseConnection.class).getQueryExecutor()))
        .getSocket();
  }

  private static boolean hasJobThatIs(JobState state) throws Exception {
    return bob.jobs().list().stream().anyMatch(job -> job.getState() == state);
  }

  private static List<String> column(ResultSet rows, String name) throws SQLException {
    List<String> values = new ArrayList<>();
    while (rows.next()) {
      values.add(rows.getString(name));
    }
    return values;
  }

  private static Connection connect(String password, String option) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port + "/deskfarm?" + option, "bob", password);
  }
}
