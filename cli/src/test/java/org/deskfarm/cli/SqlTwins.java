package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.deskfarm.cli.text.Terminal;
import org.deskfarm.testing.PlainDuckDb;
import org.deskfarm.testing.TpcH;

/**
 * The same tables twice: on a cluster, and in plain DuckDB. Commands run in this process, which
 * spares each query a new JVM.
 */
final class SqlTwins implements AutoCloseable {
  /** No side of a join is small, and no intermediate is left to one task. */
  static final List<String> SHUFFLED =
      List.of("--broadcast=0", "--one-task=2kB", "--maps=4", "--reducers=3");

  static final List<String> BROADCAST =
      List.of("--broadcast=1GB", "--one-task=2kB", "--maps=4", "--reducers=3");

  /** How a command ended. */
  record Said(int status, String out, String err) {}

  final PlainDuckDb plain = new PlainDuckDb();
  private final Farm farm;
  private final Path folder;

  SqlTwins(Farm farm, Path folder) throws SQLException {
    this.farm = farm;
    this.folder = folder;
  }

  /** In tiny chunks. The put judges the types. */
  void put(String name, String select) throws SQLException {
    Path file = folder.resolve(name.contains(".") ? name : name + ".csv");
    plain.run("CREATE OR REPLACE TABLE \"/" + name + "\" AS " + select);
    plain.run("COPY \"/" + name + "\" TO '" + file + "'");
    ok(List.of("put", file.toString(), "/" + name, "--replace", "--chunk-size=200kB"));
  }

  void putTpcH() throws IOException, SQLException {
    for (var table :
        TpcH.generate(0.01, Files.createDirectory(folder.resolve("tpch"))).entrySet()) {
      put(table.getKey(), table.getValue());
    }
  }

  /** Gives the risk query on them. */
  String putClaims() throws Exception {
    farm.ok("gen", "claims", "generated", "--size", "8MB");
    farm.ok("put", "generated", "/claims", "--chunk-size", "500kB");
    Matcher query =
        Pattern.compile("(?s)read_csv\\(.*?}\\)").matcher(Files.readString(RiskOracle.QUERY));
    assertThat(query.find()).isTrue();
    plain.run(
        "CREATE TABLE \"/claims\" AS FROM "
            + query.group().replace("?", "'" + folder + "/generated/*.csv'"));
    return query.replaceFirst("'/claims'");
  }

  void assertEqual(String statement, boolean inOrder, List<String> options) throws SQLException {
    plain.requireAnswer(statement, sql(statement, options.toArray(String[]::new)), inOrder);
  }

  String sql(String statement, String... options) {
    return ok(Stream.concat(Stream.of("sql", statement), Stream.of(options)).toList());
  }

  /** Has both make a change, with the same count of rows, or both refuse it. Tells which. */
  boolean change(String statement, List<String> options) {
    Said said = run(Stream.concat(Stream.of("sql", statement), options.stream()).toList());
    try {
      long rows = plain.change(statement);
      assertThat(said.out)
          .as("%s with %s said %s", statement, options, said.err)
          .isEqualTo(rows + "\n");
      return true;
    } catch (SQLException refused) {
      assertThat(said.status).as("%s, which DuckDB refuses: %s", statement, refused).isEqualTo(1);
      return false;
    }
  }

  /** By a digest of all the rows. */
  void assertSameRows(String table, List<String> options) throws SQLException {
    assertEqual(
        "SELECT count(*), sum(hash(concat_ws('|', *COLUMNS(*)), t)) FROM '%s' t".formatted(table),
        true,
        options);
  }

  /** Gives the reason. */
  String refused(String statement, String... options) {
    Said said = run(Stream.concat(Stream.of("sql", statement), Stream.of(options)).toList());
    assertThat(said.status).as(said.err).isEqualTo(1);
    assertThat(said.out).isEmpty();
    return said.err;
  }

  String ok(List<String> words) {
    Said said = run(words);
    assertThat(said.status).as("%s said %s", words, said.err).isZero();
    return said.out;
  }

  Said run(List<String> words) {
    var out = new ByteArrayOutputStream();
    var err = new ByteArrayOutputStream();
    int status =
        Main.run(
            new Terminal(out, err, false),
            Stream.concat(Stream.of("--profile=" + farm.profile(), "--timeout=3m"), words.stream())
                .toArray(String[]::new));
    return new Said(status, out.toString(UTF_8), err.toString(UTF_8));
  }

  @Override
  public void close() throws SQLException {
    plain.close();
  }
}
