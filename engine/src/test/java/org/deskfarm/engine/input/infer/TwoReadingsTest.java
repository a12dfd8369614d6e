package org.deskfarm.engine.input.infer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.deskfarm.engine.input.scan.Records;
import org.deskfarm.format.schema.Doubt;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.wire.TextOptions;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;

/** Ordinary files that have the form of others which would be misread. */
class TwoReadingsTest {
  private static final String OPEN_END = "id,ends\n1,2024/01/15\n2,3000/01/01\n";

  @Test
  void aTariffByExcessIsReadOnceItsHeaderIsDeclared() throws IOException {
    String file = "band,250,500,1000\n1,620,540,450\n2,480,410,350\n3,910,820,700\n";
    assertThat(doubtOf(file, Records.DEFAULTS.toBuilder().setHasHeader(true).build())).isEmpty();
  }

  @Test
  @KnownBug(
      slug = "sound_column_is_in_doubt",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "Without `--types`, house numbers with a `12a`, labels with a `50%` and dates with a"
              + " `3000/01/01` can't be sorted, stored by a query or fetched as Parquet, as they"
              + " could in 0.4.0.",
      failsWith = "Expecting all elements")
  void soundColumnsAreNotInDoubt() throws IOException {
    assertThat(
            List.of(
                doubtOf("id,house\n1,12\n2,12a\n3,7\n", Records.DEFAULTS),
                doubtOf("id,cover\n10,Full\n20,50%\n35,Basic\n", Records.DEFAULTS),
                doubtOf(OPEN_END, Records.DEFAULTS)))
        .allMatch(Optional::isEmpty);
  }

  @Test
  @KnownBug(
      slug = "sheet_numbers_taken_for_amounts",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "Without `--types`, codes like `GEN1.01` with one `CAD1.01` among them, and claim numbers"
              + " from `1/2025` to `90/2025`, are refused by `min`, `max` and `sql --output`. 0.4.0"
              + " took them.",
      failsWith = "Expecting all elements")
  void norAreCodesOfWhichSomeLookLikeAmountsOrWeeks() throws IOException {
    var sheets = new StringBuilder("id,sheet\n0,CAD1.01\n");
    var claims = new StringBuilder("id,claim\n");
    for (int id = 1; id <= 90; id++) {
      sheets.append("%d,GEN%d.01\n".formatted(id, id));
      claims.append("%d,%d/2025\n".formatted(id, id));
    }
    assertThat(
            List.of(
                doubtOf(sheets.toString(), Records.DEFAULTS),
                doubtOf(claims.toString(), Records.DEFAULTS)))
        .allMatch(Optional::isEmpty);
  }

  @Test
  void theDoubtOfAFarOpenEndNamesItsCure() throws IOException {
    assertThat(doubtOf(OPEN_END, Records.DEFAULTS).orElseThrow().cure()).contains("--date-format");
    assertThat(doubtOf(OPEN_END, Records.DEFAULTS.toBuilder().setDateFormat("yyyy/MM/dd").build()))
        .isEmpty();
  }

  private static Optional<Doubt> doubtOf(String file, TextOptions options) throws IOException {
    return TableSchema.of(List.of(TypesTest.judged(file, options))).fields().getLast().doubt();
  }
}
