package org.deskfarm.engine.input.infer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.deskfarm.engine.input.scan.Records;
import org.deskfarm.format.schema.Doubt;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.wire.TextOptions;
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
  void aFewValuesThatLookLikeNumbersLeaveWordsAndCodesSound() throws IOException {
    var sheets = new StringBuilder("id,sheet\n0,CAD1.01\n");
    IntStream.rangeClosed(1, 90).forEach(id -> sheets.append("%d,GEN%d.01\n".formatted(id, id)));
    assertThat(doubtOf(sheets.toString(), Records.DEFAULTS)).isEmpty();
    assertThat(doubtOf("id,cover\n10,Full\n20,50%\n35,Basic\n", Records.DEFAULTS)).isEmpty();
  }

  @Test
  void whatIsMostlyNumbersOrWeeksIsNotSortedByTheAlphabet() throws IOException {
    var claims = new StringBuilder("id,claim\n");
    IntStream.rangeClosed(1, 90).forEach(id -> claims.append("%d,%d/2025\n".formatted(id, id)));
    assertThat(doubtOf(claims.toString(), Records.DEFAULTS)).isPresent();
    assertThat(doubtOf("id,house\n1,12\n2,12a\n3,7\n", Records.DEFAULTS)).isPresent();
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
