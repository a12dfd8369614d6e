package org.deskfarm.engine.input.infer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.engine.input.infer.OrdinaryTables.totalsIn;

import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Totals that are no sums of the rows above them, and records that are. */
class MisjudgedTotalsTest {
  @Test
  void findsSubtotalsAboveTheirRows() throws IOException {
    String file =
        """
        kind,paid
        Fire Total,1130
        Fire,312
        Fire,733
        Fire,85
        Wind Total,1568
        Wind,421
        Wind,958
        Wind,189
        """;
    assertThat(totalsIn(file)).containsExactly(2L, 6L);
  }

  @Test
  void findsAFilteredTotalInMidFile() throws IOException {
    String file =
        """
        claim,paid
        C1,312
        C2,733
        C3,85
        C4,421
        C5,958
        C6,189
        C7,647
        C8,274
        C9,536
        Total,2538
        C10,817
        C11,163
        """;
    assertThat(totalsIn(file)).containsExactly(11L);
  }

  @Test
  void findsAFilteredTotalBesideFewRows() throws IOException {
    String file =
        """
        claim,paid
        C1,312
        C2,733
        C3,85
        C4,421
        C5,958
        C6,189
        C7,647
        Total,2002
        """;
    assertThat(totalsIn(file)).containsExactly(9L);
  }

  @Test
  void findsATotalOfAmountsWithACurrencyCode() throws IOException {
    String file =
        """
        claim,paid
        C1,12.50 EUR
        C2,733.18 EUR
        C3,85.07 EUR
        Total,830.75 EUR
        """;
    assertThat(totalsIn(file)).containsExactly(5L);
  }

  @Test
  void aFullRecoveryIsData() throws IOException {
    String file =
        """
        claim,kind,amount
        C1,Payment,1312.47
        C1,Payment,733.18
        C1,Payment,2085.06
        C1,Recovery,4130.71
        C2,Payment,421.93
        """;
    assertThat(totalsIn(file)).isEmpty();
  }

  @Test
  void aFewOfHundredsOfColumnsMayAddUpByChance() throws IOException {
    var random = new Random(1);
    for (int round = 0; round < 200; round++) {
      var file = new StringBuilder("claim");
      IntStream.range(0, 300).forEach(column -> file.append(",month").append(column));
      int[] sums = new int[300];
      for (int row = 0; row < 8; row++) {
        file.append("\nC").append(row);
        for (int column = 0; column < sums.length; column++) {
          int count = random.nextInt(100);
          sums[column] += count;
          file.append(',').append(count);
        }
      }
      assertThat(totalsIn(file + "\n")).as("round %d", round).isEmpty();
      // Every other column has a mean.
      file.append("\nJumla");
      Arrays.setAll(sums, column -> column % 2 == 0 ? sums[column] : sums[column] / 8);
      Arrays.stream(sums).forEach(sum -> file.append(',').append(sum));
      assertThat(totalsIn(file + "\n")).as("round %d", round).containsExactly(10L);
    }
  }

  @Test
  void layersThatDoubleAreData() throws IOException {
    String file =
        """
        layer,limit
        Retention,1000000
        First,1000000
        Second,2000000
        Third,4000000
        Fourth,8000000
        Fifth,16000000
        Sixth,32000000
        Seventh,64000000
        """;
    assertThat(totalsIn(file)).isEmpty();
  }
}
