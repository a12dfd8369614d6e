package org.deskfarm.engine.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.engine.input.OrdinaryTables.totalsIn;

import java.io.IOException;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;

/** Totals that a put takes for records, and records that it takes for totals. */
class MisjudgedTotalsTest {
  @Test
  @KnownBug(
      slug = "subtotal_above_its_rows_is_added",
      rank = Rank.MISREAD_INPUT,
      summary = "Subtotals that stand above their rows are read as data in a newly put file.",
      failsWith = "could not find the following elements")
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
  @KnownBug(
      slug = "filtered_total_in_mid_file_is_added",
      rank = Rank.MISREAD_INPUT,
      summary =
          "A row `Total` that is not the exact sum, as under an Excel filter, is read as data"
              + " in the middle of a file.",
      failsWith = "could not find the following elements")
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
  @KnownBug(
      slug = "filtered_total_of_few_rows_is_added",
      rank = Rank.MISREAD_INPUT,
      summary =
          "A row `Total` that is not the exact sum, as under an Excel filter, is read as data"
              + " beside fewer than eight rows.",
      failsWith = "could not find the following elements")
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
  @KnownBug(
      slug = "total_with_currency_code_is_added",
      rank = Rank.MISREAD_INPUT,
      summary = "A total row is read as data if its amounts are written like `12.50 EUR`.",
      failsWith = "could not find the following elements")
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
  @KnownBug(
      slug = "full_recovery_taken_for_total",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "A file is refused as having a total if a full recovery equals the payments above it.",
      failsWith = "Expecting empty but was")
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
  @KnownBug(
      slug = "doubling_layers_taken_for_totals",
      rank = Rank.BROKEN_PROMISE,
      summary = "A file of reinsurance layers that double in size is refused as having a total.",
      failsWith = "Expecting empty but was")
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
