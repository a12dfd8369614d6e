package org.deskfarm.cli;

import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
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
  @KnownBug(
      slug = "side_file_counted_as_rows",
      rank = Rank.MISREAD_INPUT,
      summary =
          "A file that shares no column with the rest of its folder, such as a control file, adds"
              + " its lines to the table's rows.",
      failsWith = "but was: \"[45]\"")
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
  @KnownBug(
      slug = "query_nulls_column_kept_in_folder_names",
      rank = Rank.MISREAD_INPUT,
      summary =
          "A column that some files have, and others keep in a folder's name such as `town=Bath`,"
              + " is NULL for the latter.",
      failsWith = "but was: \"640\"")
  void aColumnInSomeFoldersNamesIsNotNull() throws Exception {
    put("t/old.csv", "policy,town,premium\n1,Bath,640\n2,Hull,85\n");
    put("t/new/town=Bath/rows.csv", "policy,premium\n3,210\n");
    put("t/new/town=Hull/rows.csv", "policy,premium\n4,30\n");
    rightOrRefused(
        "town", () -> assertAnswer("SELECT sum(premium) FROM '~/t' WHERE town = 'Bath'", "850"));
  }

  @Test
  @KnownBug(
      slug = "query_reads_twin_of_column_in_other_case",
      rank = Rank.MISREAD_INPUT,
      summary =
          "If two columns' names differ only in case, as `cx` and `Cx` do, a query of the second"
              + " gives the values of the first.",
      failsWith = "but was: \"7\"")
  void namesThatDifferInCaseAreNotConfused() throws Exception {
    rightOrRefused(
        "Cx",
        () -> {
          put("t.csv", "age,cx,Cx\n60,4,8200\n61,7,9350\n");
          assertAnswer("SELECT max(\"Cx\") FROM '~/t.csv'", "9350");
        });
  }

  @Test
  @KnownBug(
      slug = "minus_in_name_merges_two_columns",
      rank = Rank.MISREAD_INPUT,
      summary =
          "Columns named like `shift_50` in one file and `shift_-50` in another are read as one.",
      failsWith = "but was: \"725\"")
  void aMinusSignInANameIsNotIgnored() throws Exception {
    put("t/a.csv", "policy,shift_50\n1,640\n");
    put("t/b.csv", "policy,shift_-50\n2,85\n");
    rightOrRefused("shift_-50", () -> assertAnswer("SELECT sum(shift_50) FROM '~/t'", "640"));
  }
}
