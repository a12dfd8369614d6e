package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A filter gives the same answer whether or not ranges and indexes let it skip. */
final class SkippingFactsIT extends InOwnFolders {
  @Test
  void aColumnOfSpacesIsFilteredAsItIsRead() throws Exception {
    put("t.csv", "policy,lapsed,premium\n1, ,640\n2, ,85\n");
    assertAnswer(
        "SELECT count(*) FROM '~/t.csv' WHERE lapsed = ' '",
        answer("SELECT count(*) FILTER (lapsed = ' ') FROM '~/t.csv'"));
  }

  @Test
  void anIndexDoesNotHideTextInAnotherEncoding() throws Exception {
    String text = "policy,town\n" + lines(9000, row -> row + (row % 9 == 4 ? ",Genève" : ",Basel"));
    put("t/a.csv", text, "--index=town");
    rightOrRefused(
        "--encoding|UTF-8",
        () -> {
          put("t/b.csv", text.getBytes(ISO_8859_1), "--index=town");
          assertAnswer("SELECT count(*) FROM '~/t' WHERE town = 'Genève'", "2000");
        });
  }

  @Test
  void aBackwardRangeSkipsNothing() throws Exception {
    put("t.parquet", oneFiveAndNine(9, 1, true));
    assertAnswer("SELECT count(*) FROM '~/t.parquet' WHERE n = 9", "1");
  }

  @Test
  void aRangeInNoDeclaredOrderSkipsNothing() throws Exception {
    put("t.parquet", oneFiveAndNine(1, 5, false));
    assertAnswer("SELECT count(*) FROM '~/t.parquet' WHERE n > 7", "1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"['hail', 'theft']", "{'hail': 1}", "MAP {'hail': 1}"})
  void plainColumnsBesideANestedOneCanBeQueried(String nested) throws Exception {
    String select = "SELECT range AS policy, " + nested + " AS covers FROM range";
    put("t/a.parquet", parquet(select + "(1, 4)"));
    put("t/b.parquet", parquet(select + "(20, 22)"));
    assertAnswer("SELECT count(*) FROM '~/t'", "5");
    assertAnswer("SELECT sum(policy) FROM '~/t' WHERE policy > 10", "41");
  }

  /**
   * Parquet whose column n has those values, and whose footer claims any range. No library writes a
   * false one.
   */
  private static byte[] oneFiveAndNine(long least, long greatest, boolean declaresOrder) {
    String magic = "50415231";
    String page = "1500153015302c15061500150615060000" + int64(1) + int64(5) + int64(9);
    String schema = "1504192c4801741502001504250018016e001606";
    String range = "3c36002808" + int64(greatest) + "1808" + int64(least) + "00";
    String rowGroup =
        "191c191c26081c15041915001918016e15001606165216522608" + range + "00001652160600";
    String footer = schema + rowGroup + (declaresOrder ? "391c1c0000" : "") + "00";
    String length = HexFormat.of().toHexDigits(Integer.reverseBytes(footer.length() / 2));
    return HexFormat.of().parseHex(magic + page + footer + length + magic);
  }

  private static String int64(long value) {
    return HexFormat.of().toHexDigits(Long.reverseBytes(value));
  }
}
