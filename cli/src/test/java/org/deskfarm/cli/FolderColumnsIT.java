package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files make one table only if it is clear which of their columns are the same. */
final class FolderColumnsIT extends InOwnFolders {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "schema.ini|'[policies.csv]\nFormat=CSVDelimited\nCharacterSet=ANSI\n'",
        "policies.ctl|'extract,rows_written\npolicies.csv,3\n'"
      })
  void aFileOfOtherColumnsAddsNoRows(String name, String text) throws Exception {
    file("export/policies.csv", "policy,premium\n1,640\n2,85\n3,210\n");
    file("export/" + name, text);
    rightOrRefused(
        name,
        () -> {
          run("put", local("export"), "~/t");
          assertAnswer("SELECT count(*) FROM '~/t'", "3");
        });
  }

  @Test
  void aColumnInSomeFoldersNamesIsNotNull() throws Exception {
    put("t/old.csv", "policy,town,premium\n1,Bath,640\n2,Hull,85\n");
    put("t/new/town=Bath/rows.csv", "policy,premium\n3,210\n");
    put("t/new/town=Hull/rows.csv", "policy,premium\n4,30\n");
    assertAnswer("SELECT sum(premium) FROM '~/t' WHERE town = 'Bath'", "850");
    assertThat(run("cat", "--table", "~/t").lines())
        .containsExactlyInAnyOrder(
            "policy,premium,town", "3,210,Bath", "4,30,Hull", "1,640,Bath", "2,85,Hull");
    assertThat(run("head", "~/t/new")).contains("Hull");
  }

  @Test
  void aScriptGetsAFoldersColumnOnlyByNamingIt() throws Exception {
    put("t/year=2024/a.parquet", parquet("SELECT 'P1' AS policy, 10 AS paid"));
    put("t/year=2025/b.csv", "policy,paid\nP2,20\n");
    run("stream", "--input=~/t", "--output=~/all", "--csv", "--mapper=cat", "--reducers=0");
    assertThat(run("cat", "~/all").lines().map(String::strip)).containsExactly("P1,10", "P2,20");
    run(
        "stream",
        "--input=~/t",
        "--output=~/named",
        "--csv-columns=year,paid",
        "--mapper=cat",
        "--reducers=0");
    assertThat(run("cat", "~/named").lines().map(String::strip))
        .containsExactly("2024,10", "2025,20");
    assertAnswer("SELECT year + 1, paid FROM '~/t' WHERE year > 2024", "2026,20");
  }

  @Test
  void namesThatDifferInCaseAreNotConfused() throws Exception {
    rightOrRefused(
        "Cx",
        () -> {
          put("t.csv", "age,cx,Cx\n60,4,8200\n61,7,9350\n");
          assertAnswer("SELECT max(\"Cx\") FROM '~/t.csv'", "9350");
        });
  }

  @Test
  void aMinusSignInANameIsNotIgnored() throws Exception {
    put("t/a.csv", "policy,shift_50\n1,640\n");
    put("t/b.csv", "policy,shift_-50\n2,85\n");
    rightOrRefused("shift_-50", () -> assertAnswer("SELECT sum(shift_50) FROM '~/t'", "640"));
  }
}
