package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** What {@code get --table} writes means what the table did. */
final class FetchedTablesIT extends InOwnFolders {
  @Test
  void rowsOfNullsSurviveAFetchAndAPut() throws Exception {
    put("t.csv", "policy,lapsed,refund\n1,2023-03-09,85\n2,,\n3,2023-06-28,210\n");
    run("sql", "SELECT lapsed, refund FROM '~/t.csv' ORDER BY policy", "--output=~/refunds");
    run("get", "--table", "~/refunds", local("refunds.csv"));
    run("put", local("refunds.csv"), "~/copy.csv");
    assertAnswer("SELECT count(*), count(refund) FROM '~/copy.csv'", "3,2");
  }

  @Test
  void soDoValuesThatLookLikePaddingOrACountOfRows() throws Exception {
    run("sql", "SELECT unnest(['a', ' ', '(3 rows)', chr(26)]) AS name", "--output=~/names");
    run("get", "--table", "~/names", local("names.csv"));
    run("put", local("names.csv"), "~/copy.csv");
    assertAnswer("SELECT count(*) FROM '~/copy.csv'", "4");
  }

  @Test
  void soDoDeclaredTypes() throws Exception {
    put("t.csv", "code,paid\n1.10,1\n1.1,2\n", "--types=code VARCHAR");
    run("get", "--table", "~/t.csv", local("codes.csv"));
    run("put", local("codes.csv"), "~/copy.csv");
    assertAnswer("SELECT count(DISTINCT code) FROM '~/copy.csv'", "2");
  }

  @Test
  void emptyTextIsQuotedAndNullIsNot() throws Exception {
    put("t.csv", "policy,tariff\n1,K\n2,\n3,Kx\n");
    run(
        "sql",
        "SELECT policy, substr(tariff, 2) AS suffix FROM '~/t.csv' ORDER BY 1",
        "--output=~/suffixes");
    run("get", "--table", "~/suffixes", local("suffixes.csv"));
    assertThat(Files.readString(local("suffixes.csv")))
        .isEqualTo(
"""
policy,suffix
1,""
2,
3,x
""");
  }
}
