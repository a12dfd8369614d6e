package org.deskfarm.engine.input.infer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Models write huge doubles for "no limit". */
class HugeFiguresTest {
  private static final List<String> HUGE =
      List.of("1e300", "-1.797e308", "1.7976931348623157e308", "3.4028235e38", "1e20", "9.99e15");

  @Test
  void theyMakeNoRowATotal() throws IOException {
    var random = new Random(1);
    for (int round = 0; round < 400; round++) {
      int rows = List.of(30, 300).get(round % 2);
      List<String> values =
          new ArrayList<>(
              random
                  .doubles(rows, round % 3 == 0 ? 0 : -100, 100)
                  .mapToObj(Double::toString)
                  .toList());
      String huge = HUGE.get(random.nextInt(HUGE.size()));
      for (int count = random.nextInt(1, 5); count > 0; count--) {
        int row =
            List.of(0, rows - 1, random.nextInt(rows), random.nextInt(rows)).get(random.nextInt(4));
        values.set(row, random.nextInt(4) > 0 ? huge : HUGE.get(random.nextInt(HUGE.size())));
      }
      String file =
          IntStream.range(0, rows)
              .mapToObj(row -> "S" + row + "," + values.get(row) + "\n")
              .collect(Collectors.joining("", "scenario,value\n", ""));
      assertThat(OrdinaryTables.totalsIn(file)).as(file).isEmpty();
    }
  }

  @Test
  void norDoTheyHideOneOfAnotherColumnOrOfHugeTerms() throws IOException {
    assertThat(
            OrdinaryTables.totalsIn(
                """
                k,limit,paid
                A,1e300,120.55
                B,5,310.10
                C,1e300,77.31
                D,9,908.02
                E,2,41.40
                Jumla,,1457.38
                """))
        .containsExactly(7L);
    assertThat(
            OrdinaryTables.totalsIn(
                """
                k,paid
                A,1.2055e20
                B,3.101e20
                C,7.731e19
                D,9.0802e20
                E,4.14e19
                Jumla,1.45738e21
                """))
        .containsExactly(7L);
    String mostlySmall = "A,1.25\nB,7.50\nC,1e20\n".repeat(5) + "D,2.25\nE,3.75\n";
    assertThat(OrdinaryTables.totalsIn("k,paid\n" + mostlySmall + "Jumla,5e20\n"))
        .containsExactly(19L);
  }
}
