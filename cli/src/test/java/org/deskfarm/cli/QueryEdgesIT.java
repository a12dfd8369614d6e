package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
  void theLongestWholeNumbersCanBeReadBack() {
    String number = "-15" + "0".repeat(37);
    run("sql", "SELECT " + number + " total", "--output=~/t");
    assertAnswer("FROM '~/t' WHERE total < 0", number);
  }
}
