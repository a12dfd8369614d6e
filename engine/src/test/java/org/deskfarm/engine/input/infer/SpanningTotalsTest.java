package org.deskfarm.engine.input.infer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.deskfarm.engine.input.infer.OrdinaryTables.Amounts;
import org.deskfarm.engine.input.infer.OrdinaryTables.Labels;
import org.deskfarm.engine.input.infer.totals.SpanningTotals;
import org.deskfarm.engine.input.scan.Records;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.engine.input.scan.StoredFile;
import org.deskfarm.format.wire.FileVerdict;
import org.deskfarm.format.wire.FoundSchema;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The splits of a file show whether a reader of all of it would find a total. */
class SpanningTotalsTest {
  private static final int ROWS = 6_000;
  private static final int HEAD = 300;

  @TempDir Path folder;

  @ParameterizedTest
  @EnumSource
  void noTotalThatAPutFindsIsMissed(Amounts amounts) throws IOException {
    var random = new Random(1);
    int found = 0;
    for (int draw = 0; draw < 4; draw++) {
      String plain = table(random, amounts, 1, null);
      String summed = table(random, amounts, 1, "Jumla");
      List<String> lines = summed.lines().toList();
      for (String file :
          List.of(
              summed,
              table(random, amounts, 1, "C1"),
              table(random, amounts == Amounts.LEDGER ? Amounts.CLAIMS : amounts, 2, "Jumla"),
              table(random, amounts, 40, "Jumla"),
              summed + body(plain),
              plain + "\n" + body(summed),
              lines.getFirst()
                  + "\n"
                  + lines.getLast()
                  + "\n"
                  + String.join("\n", lines.subList(1, ROWS + 1)))) {
        List<Long> totals = OrdinaryTables.totalsIn(file);
        if (!totals.isEmpty()) {
          found++;
          assertThat(isDoubted(file, List.of())).as("totals on lines %s", totals).isTrue();
        }
      }
    }
    assertThat(found).isPositive();
  }

  @ParameterizedTest
  @EnumSource
  void aFileWhoseTotalsAreListedOrThatHasNoneIsNotReadAgain(Amounts amounts) throws IOException {
    var random = new Random(2);
    for (int draw = 0; draw < 5; draw++) {
      // In splits this short, a wild amount among the first rows often outweighs the rest.
      String head = OrdinaryTables.table(random, Amounts.ROUND, Labels.IDS, 1, HEAD, null);
      String file = head + body(table(random, amounts, 1, null));
      BigDecimal sum =
          body(file)
              .lines()
              .map(row -> new BigDecimal(row.split(",", -1)[1]))
              .reduce(BigDecimal.ZERO, BigDecimal::add);
      assertThat(isDoubted(file, List.of())).isFalse();
      assertThat(isDoubted(file + "Total," + sum + "\n", List.of(HEAD + ROWS + 2L))).isFalse();
    }
  }

  @Test
  @KnownBug(
      slug = "old_verdict_hides_total",
      rank = Rank.MISREAD_INPUT,
      summary =
          "In a file of over 4 GB that release 0.4.0 stored, a subtotal that it missed is still"
              + " added if a record in its chunk is larger, as in a ledger, and its terms lie in"
              + " several chunks. Putting the file again finds it.",
      failsWith = "subtotals are doubted")
  void norIsASubtotalThatIsSmallerThanARecord() throws IOException {
    String file = table(new Random(3), Amounts.CLAIMS, 1, "Jumla") + "C1,900000000.00\nC2,7.25\n";
    assertThat(OrdinaryTables.totalsIn(file)).containsExactly(ROWS + 2L);
    assertThat(isDoubted(file, List.of())).as("subtotals are doubted").isTrue();
  }

  private static String table(Random random, Amounts amounts, int groups, @Nullable String label) {
    return OrdinaryTables.table(random, amounts, Labels.IDS, groups, ROWS / groups, label);
  }

  private static String body(String table) {
    return table.substring(table.indexOf('\n') + 1);
  }

  private boolean isDoubted(String file, List<Long> listed) throws IOException {
    List<FoundSchema> splits = new ArrayList<>();
    for (Source split :
        StoredFile.put(folder, file.getBytes(UTF_8), 17_000).sources(RecordKind.CSV_ROWS, 1)) {
      splits.add(FileSchema.judge(split, Records.DEFAULTS).found(split.path()));
    }
    assertThat(splits).hasSizeGreaterThan(2);
    return SpanningTotals.mayBeUnlisted(
        splits, FileVerdict.newBuilder().addAllTotalLines(listed).build());
  }
}
