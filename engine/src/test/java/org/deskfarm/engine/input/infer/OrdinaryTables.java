package org.deskfarm.engine.input.infer;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.scan.Records;
import org.jspecify.annotations.Nullable;

/**
 * Random tables that have no total, and the same with totals added. Run by itself, it prints how
 * often the first are refused and the second are missed.
 */
final class OrdinaryTables {
  /** How amounts are drawn, in cents. */
  enum Amounts {
    CLAIMS,
    WILD_CLAIMS,
    ROUND,
    SMALL_COUNTS,
    WORD_COUNTS,
    LEDGER,
    MOSTLY_ZERO;

    long draw(Random random, long last) {
      return switch (this) {
        case CLAIMS -> (long) Math.exp(11.5 + 2 * random.nextGaussian());
        case WILD_CLAIMS -> (long) (10_000 / Math.pow(1.0000001 - random.nextDouble(), 1.2));
        case ROUND -> 5_000L * random.nextInt(1, 21);
        case SMALL_COUNTS -> 100L * random.nextInt(10);
        case WORD_COUNTS -> 100 * (long) (1 / (1.0000001 - random.nextDouble()));
        case LEDGER -> random.nextInt(3) == 0 ? -last : (long) (50_000 * random.nextGaussian());
        case MOSTLY_ZERO -> random.nextInt(10) > 0 ? 0 : random.nextInt(1_000_000);
      };
    }
  }

  /** What the first column has. */
  enum Labels {
    IDS,
    KINDS_OF_LOSS,
    AGES_WITH_GAPS;

    String draw(Random random, int row) {
      return switch (this) {
        case IDS -> "C" + row;
        case KINDS_OF_LOSS ->
            List.of("Partial", "Partial", "Permanent", "Permanent Total", "Total")
                .get(random.nextInt(5));
        case AGES_WITH_GAPS -> random.nextInt(20) == 0 ? "" : "" + random.nextInt(18, 90);
      };
    }
  }

  private OrdinaryTables() {}

  /** With a total after each group of rows, unless {@code label} is null. */
  static String table(
      Random random, Amounts amounts, Labels labels, int groups, int rows, @Nullable String label) {
    var text = new StringBuilder("label,paid\n");
    long cents = 1;
    for (int group = 0; group < groups; group++) {
      long sum = 0;
      for (int row = 0; row < rows; row++) {
        cents = amounts.draw(random, cents);
        sum += cents;
        text.append(labels.draw(random, row) + "," + BigDecimal.valueOf(cents, 2) + "\n");
      }
      text.append(label == null ? "" : label + "," + BigDecimal.valueOf(sum, 2) + "\n");
    }
    return text.toString();
  }

  static List<Long> totalsIn(String file) throws IOException {
    return FileSchema.judge(Records.fetched("/a", file), Records.DEFAULTS)
        .summary()
        .getVerdict()
        .getTotalLinesList();
  }

  /** Takes how many files to draw of each kind, and a seed. */
  public static void main(String[] arguments) throws IOException {
    int files = Integer.parseInt(arguments[0]);
    var random = new Random(Long.parseLong(arguments[1]));
    List<Integer> sizes = List.of(3, 5, 10, 30, 1_000);
    System.out.println(
        "Wrong by the verdict / with none, of "
            + files
            + " files with groups of "
            + sizes
            + " rows");
    for (Amounts amounts : Amounts.values()) {
      for (Labels labels : Labels.values()) {
        System.out.printf("%n%-13s no total, %-15s", amounts, labels);
        for (int rows : sizes) {
          count(files, "-", () -> table(random, amounts, labels, 1, rows, null));
        }
      }
      for (String label : List.of("Total", "Jumla")) {
        for (int groups : List.of(1, 4)) {
          System.out.printf("%n%-13s %d of %-20s", amounts, groups, label);
          for (int rows : sizes) {
            count(files, label, () -> table(random, amounts, Labels.IDS, groups, rows, label));
          }
        }
      }
    }
    System.out.println();
  }

  private static void count(int files, String label, Supplier<String> draw) throws IOException {
    int wrong = 0;
    int guessedWrong = 0;
    for (int each = 0; each < files; each++) {
      String file = draw.get();
      List<String> lines = file.lines().toList();
      // A total of nothing changes no sum, so either verdict on it is right.
      Predicate<String> matters = line -> !line.equals(label + ",0.00");
      List<String> totals =
          lines.stream().filter(matters).filter(line -> line.startsWith(label)).toList();
      Stream<String> found = totalsIn(file).stream().map(line -> lines.get(line.intValue() - 1));
      wrong += found.filter(matters).toList().equals(totals) ? 0 : 1;
      guessedWrong += isRefusedUnjudged(file) == totals.isEmpty() ? 1 : 0;
    }
    System.out.printf("%6d/%-5d", wrong, guessedWrong);
  }

  private static boolean isRefusedUnjudged(String file) throws IOException {
    try (var reader = Inference.rows(Records.unjudged(file), Records.DEFAULTS)) {
      while (reader.next()) {}
      return false;
    } catch (TaskException refusal) {
      return true;
    }
  }
}
