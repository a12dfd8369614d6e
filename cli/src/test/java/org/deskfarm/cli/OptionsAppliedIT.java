package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every reader applies a file's options for reading, or refuses them. */
final class OptionsAppliedIT extends InOwnFolders {
  @Test
  void theFirstYearHoldsOutsideTheNamedDateColumns() throws Exception {
    rightOrRefused(
        "birth",
        () -> {
          put(
              "t.csv",
              "policy,renewal,birth\n1,28062023,09-Apr-22\n2,14012023,21-Nov-81\n",
              "--first-year=1915",
              "--date-format=ddMMyyyy",
              "--date-columns=renewal");
          assertThat(answer("SELECT birth FROM '~/t.csv' WHERE policy = 1"))
              .isIn("1922-04-09", "09-Apr-22");
        });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"--date-format=dd/MM/yyyy|28/06/2021|04/01/2023", "--decimal-mark=,|85,10|1.100,75"})
  void aParquetFilesTextFollowsItsOptions(String option, String less, String more)
      throws Exception {
    byte[] table =
        parquet("FROM (VALUES (1, '%s'), (2, '%s')) t(policy, spelled)".formatted(less, more));
    rightOrRefused(
        "spelled|--date-format|--decimal-mark",
        () -> {
          put("t.parquet", table, option);
          assertAnswer("SELECT policy FROM '~/t.parquet' ORDER BY spelled", "1; 2");
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"DATE 'infinity'", "UUID '0b6f3c1e-52aa-4d07-9c41-7e8d20f5a913'"})
  void aFetchedAnswerCanBePutAgain(String value) throws Exception {
    put("t.csv", "policy,premium\n1,640\n2,85\n");
    run("sql", "SELECT policy, " + value + " AS rare FROM '~/t.csv'", "--output=~/answer");
    run("get", "~/answer", local("fetched"));
    run("put", local("fetched"), "~/copy");
    assertAnswer("FROM '~/copy' ORDER BY 1", answer("FROM '~/answer' ORDER BY 1"));
  }

  @ParameterizedTest
  @CsvSource({
    "ddMMyyyy, 28022023, 13032023, expiry > inception, true",
    "yyyyMMdd, 20230228, 20230303, expiry - inception, 3"
  })
  void aFormatOfDigitsAloneIsNotIgnored(
      String format, String from, String to, String expression, String right) throws Exception {
    rightOrRefused(
        "--date-columns",
        () -> {
          put(
              "t.csv",
              "policy,inception,expiry\nP1," + from + "," + to + "\n",
              "--date-format=" + format);
          assertAnswer("SELECT " + expression + " FROM '~/t.csv'", right);
        });
  }

  @Test
  void theDecimalMarkHoldsOnlyInTheNamedColumns() throws Exception {
    rightOrRefused(
        "loading",
        () -> {
          put(
              "t.csv",
              "policy;premium;loading\n1;1.100,75;1.075\n2;85,10;1.240\n",
              "--decimal-mark=,",
              "--number-columns=premium");
          assertAnswer("SELECT loading FROM '~/t.csv' WHERE policy = 1", "1.075");
        });
  }

  @Test
  void aCopyThatLostItsDecimalMarkIsNotReadAnotherWay() throws Exception {
    put("t.tsv", "policy\tpremium\n1\t4.100\n2\t640\n3\t31.500\n", "--decimal-mark=,");
    run("get", "~/t.tsv", local("fetched.tsv"));
    rightOrRefused(
        "--decimal-mark",
        () -> {
          put("copy.tsv", Files.readAllBytes(local("fetched.tsv")));
          assertAnswer("SELECT policy FROM '~/copy.tsv' ORDER BY premium DESC LIMIT 1", "3");
        });
  }
}
