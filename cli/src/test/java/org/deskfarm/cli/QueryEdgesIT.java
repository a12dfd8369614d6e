package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.deskfarm.cli.text.Terminal;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;

/** Sound statements on unusual columns are answered. */
final class QueryEdgesIT extends InOwnFolders {
  private static final String WITH_AN_ERROR = "id,paid\n1,44.75\n2,45\n3,#DIV/0!\n";

  @Test
  void aWrittenCastMayBeComparedThoughDuckDbsOwnMayNot() throws Exception {
    put("t.csv", WITH_AN_ERROR);
    String sound = "SELECT id FROM '~/t.csv' WHERE paid <> '#DIV/0!' AND ";
    run("sql", sound + "paid::DECIMAL(10, 2) = 45", "--output=~/out");
    assertAnswer("FROM '~/out'", "2");
    assertThatThrownBy(() -> answer(sound + "paid::DECIMAL(10, 2) > 0 AND paid = 45"))
        .hasMessageContaining("The column paid");
  }

  @Test
  void aSubqueryMayCastADoubtfulColumnFromOutside() throws Exception {
    put("t.csv", WITH_AN_ERROR);
    assertAnswer(
        "SELECT id FROM '~/t.csv' t WHERE EXISTS (FROM range(46) WHERE range > TRY_CAST(t.paid AS"
            + " DOUBLE))",
        "1");
  }

  @Test
  void oneOfTwoNamesThatDifferInCaseMayBeKept() throws Exception {
    put("life.csv", "age,dx,Dx\n1,5,100.5\n2,6,90.25\n");
    assertAnswer("SELECT sum(dx) FROM '~/life.csv' AS t(age, dx, discounted)", "11");
    assertThatThrownBy(() -> answer("SELECT sum(Dx) FROM '~/life.csv' AS t(age, dx)"))
        .hasMessageContaining("ignores case");
  }

  @Test
  void storedDatesOfAnyYearJoinStoredTimes() {
    run("sql", "SELECT DATE '1999-01-02' seen", "--output=~/t/a");
    run("sql", "SELECT TIMESTAMP '1999-01-02 03:04:05' seen", "--output=~/t/b");
    assertAnswer("FROM '~/t' ORDER BY 1", "1999-01-02 00:00:00; 1999-01-02 03:04:05");
  }

  @Test
  void aColumnWithNoValuesIsOfWhateverTypeTheQueryNeeds() throws Exception {
    put("none.csv", "loss_year,paid,region,due\n", "--has-header");
    assertAnswer(
        "SELECT count(*), coalesce(sum(paid), 0), count(upper(region)) FROM '~/none.csv' WHERE"
            + " loss_year > 2020 AND due < DATE '2024-01-01' + 1",
        "0,0,0");
    put("day.csv", "id,paid,recovered\n1,5.50,\n2,6.25,\n");
    String net =
        "SELECT sum(paid - coalesce(recovered, 0)) net, max(recovered) most FROM '~/day.csv'";
    run("sql", net, "--output=~/net");
    assertAnswer("SELECT net, most IS NULL FROM '~/net'", "11.75,true");
    assertAnswer("SELECT DISTINCT typeof(recovered) FROM '~/day.csv'", "VARCHAR");
  }

  @Test
  void aColumnWithNoValuesDoesNotMakeTextOfAUnion() throws Exception {
    put("may.csv", "claim,recovered,closed\nA1,200.00,2024-05-07\nB2,9.00,2024-05-08\n");
    put("june.csv", "claim,recovered,closed\nC3,,\nD4,,\n", "--has-header");
    assertAnswer(
        "SELECT max(recovered) FROM (FROM '~/may.csv' UNION ALL FROM '~/june.csv')", "200.00");
    assertAnswer("SELECT count(year(closed)) FROM '~/june.csv'", "0");
  }

  @Test
  void norDoesOneThatWasStoredOrFetched() throws Exception {
    put("may.csv", "claim,recovered\nA1,200.00\nB2,9.00\n");
    put("june.csv", "claim,recovered\nC3,\nD4,\n", "--has-header");
    run("sql", "FROM '~/june.csv'", "--output=~/june");
    run("sql", "FROM '~/june.csv' WHERE claim = 'E5'", "--output=~/july");
    run("get", "--table", "~/june.csv", local("june.parquet").toString());
    run("put", local("june.parquet").toString(), "~/june.parquet");
    for (String other : List.of("june", "july", "june.parquet")) {
      assertAnswer(
          "SELECT max(recovered) FROM (FROM '~/may.csv' UNION ALL FROM '~/%s')".formatted(other),
          "200.00");
    }
  }

  @Test
  void norOneThatWasStoredUnderAnotherName() throws Exception {
    put("may.csv", "claim,recovered\nA1,200.00\nB2,9.00\n");
    put("june.csv", "claim,salvage\nC3,\nD4,\n", "--has-header");
    run("sql", "FROM '~/june.csv'", "--output=~/june");
    assertAnswer("SELECT max(recovered) FROM (FROM '~/may.csv' UNION ALL FROM '~/june')", "200.00");
    assertAnswer("SELECT sum(recovered) FROM (FROM '~/may.csv' UNION ALL FROM '~/june')", "209.00");
    assertAnswer(
        "SELECT max(n) FROM (SELECT 10 n UNION SELECT 9 UNION SELECT salvage FROM '~/june')", "10");
    assertAnswer("SELECT max(n) FROM (SELECT 10 n UNION SELECT claim FROM '~/june')", "D4");
  }

  @Test
  void anEmptyColumnStaysTextBesideANamesake() throws Exception {
    put("june.csv", "claim,code,region\nC3,,7\nD4,,7\n", "--has-header");
    put("regions.csv", "code,label\n7,north\n");
    run(
        "sql",
        "SELECT claim, j.code FROM '~/june.csv' j JOIN '~/regions.csv' r ON r.code = region UNION"
            + " ALL SELECT 'total', NULL",
        "--output=~/report");
    assertAnswer("SELECT coalesce(code, '007') FROM '~/report' WHERE claim = 'C3'", "007");
    String both = "(SELECT code FROM '~/june.csv' UNION ALL SELECT code FROM '~/regions.csv')";
    assertAnswer("SELECT max(coalesce(code, '10')) FROM " + both, "10");
  }

  @Test
  @KnownBug(
      slug = "word_fails_on_union_with_empty_column",
      rank = Rank.BROKEN_PROMISE,
      summary = "An empty column that meets numbers in a UNION can't also meet a word.",
      failsWith = "Could not convert")
  void anEmptyColumnThatMeetsNumbersMayMeetAWord() throws Exception {
    put("june.csv", "claim,code\nC3,\nD4,\n", "--has-header");
    put("regions.csv", "code,label\n7,north\n");
    String both = "(SELECT code FROM '~/june.csv' UNION ALL SELECT code FROM '~/regions.csv')";
    assertAnswer("SELECT max(coalesce(code, 'none')) FROM " + both, "none");
    assertAnswer("SELECT count(*) FROM " + both + " WHERE code <> 'X1'", "1");
  }

  @Test
  void neitherALabelNorAWordMakesTextOfAUnionsNumbers() throws Exception {
    put("may.csv", "claim,recovered\nA1,200.00\nB2,9.00\n");
    put("june.csv", "claim,recovered\nC3,\nD4,\n", "--has-header");
    String both = " FROM (FROM '~/may.csv' UNION ALL FROM '~/june.csv')";
    String largest = both + " ORDER BY recovered DESC LIMIT 1";
    assertAnswer("SELECT 'EUR ' || max(recovered)" + both, "EUR 200.00");
    assertAnswer("SELECT concat(claim, ' ', recovered)" + largest, "A1 200.00");
    assertAnswer("SELECT coalesce(recovered::VARCHAR, 'open')" + largest, "200.00");
    assertAnswer(
        "SELECT max(recovered)::VARCHAR" + both + " UNION ALL SELECT '' WHERE false", "200.00");
    assertThatThrownBy(() -> run("sql", "SELECT max(recovered)" + both + " WHERE recovered <> ''"))
        .hasMessageContaining("Could not convert");
  }

  @Test
  void eachColumnWithNoValuesTakesTheTypeThatItsUseNeeds() throws Exception {
    put("may.csv", "claim,paid,closed,note\nA1,200,2024-05-07,\nB2,9,2024-05-08,\n");
    put("june.csv", "claim,paid,closed,note\nC3,,,\nD4,,,\n", "--has-header");
    run("sql", "FROM '~/may.csv' UNION ALL FROM '~/june.csv'", "--output=~/both");
    assertAnswer("SELECT max(coalesce(note, '007')) FROM '~/both' WHERE paid > 10", "007");
    assertAnswer(
        "SELECT coalesce(note, '007') FROM (SELECT year(closed), note, sum(paid) FROM '~/june.csv'"
            + " GROUP BY ALL)",
        "007");
    assertAnswer(
        "SELECT max(y + paid) FROM (SELECT year(closed) y, paid FROM '~/may.csv' UNION ALL SELECT"
            + " year(closed), paid FROM '~/june.csv')",
        "2224");
    assertAnswer(
        "SELECT max(n) FROM (SELECT 10 n UNION ALL SELECT 9 UNION ALL SELECT note FROM"
            + " '~/june.csv')",
        "10");
    assertAnswer(
        "SELECT max(n) FROM (SELECT paid n FROM '~/may.csv' UNION ALL SELECT note FROM"
            + " '~/june.csv')",
        "200");
  }

  @Test
  void cancellingAQueryThatIsBeingPrintedSaysThatItsAnswerIsGone() {
    var said = new AtomicReference<String>();
    var screen =
        new OutputStream() {
          @Override
          public void write(int character) {
            if (said.compareAndSet(null, "")) {
              said.set(cancelLatestJob());
            }
          }
        };
    var _ =
        Main.run(
            new Terminal(screen, new ByteArrayOutputStream(), false),
            "--profile=" + farm.profile(),
            "sql",
            "--name=printed",
            "FROM range(100000)");
    assertThat(said.get()).contains("its answer is given up");
  }

  private String cancelLatestJob() {
    long id =
        Pattern.compile("\"id\": ?(\\d+)")
            .matcher(run("job", "list", "--json"))
            .results()
            .mapToLong(each -> Long.parseLong(each.group(1)))
            .max()
            .orElseThrow();
    var said = new ByteArrayOutputStream();
    int status =
        Main.run(
            new Terminal(said, said, false),
            "--profile=" + farm.profile(),
            "job",
            "cancel",
            "" + id);
    return status == 0 ? said.toString(UTF_8) : "exit " + status;
  }

  @Test
  void theLongestWholeNumbersCanBeReadBack() {
    String number = "-15" + "0".repeat(37);
    run("sql", "SELECT " + number + " total", "--output=~/t");
    assertAnswer("FROM '~/t' WHERE total < 0", number);
  }

  /** Beside a DOUBLE it is judged from its text, as it is after a recovery. */
  @Test
  void theyCanBeJudgedAgainToo() {
    String number = "15" + "0".repeat(37);
    run("sql", "SELECT " + number + " total, 1 rate", "--output=~/t/a");
    run("sql", "SELECT 1::HUGEINT total, 0.5::DOUBLE rate", "--output=~/t/b");
    assertAnswer("SELECT max(total) FROM '~/t' WHERE total > 1 AND rate > 0.7", number);
  }
}
