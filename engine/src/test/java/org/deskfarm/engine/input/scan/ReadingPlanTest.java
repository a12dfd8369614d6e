package org.deskfarm.engine.input.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.api.Column;
import org.deskfarm.engine.input.infer.FileSchema;
import org.deskfarm.format.wire.FileVerdict;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.TextOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Readers do as their plan says, and no more. */
class ReadingPlanTest {
  @TempDir Path folder;

  @Test
  void everyRowOfADeclaredTableIsARecord() throws IOException {
    String odd = "label,paid\n,\n--,--\nTotal,30\nsep=,\n\uFEFFx,1\n\"a,1\nb,2\nc\",3\n";
    String text = odd + "C1,10\n".repeat(30_000) + odd;
    var options =
        TextOptions.newBuilder().addColumns("label").addColumns("paid").setDelimiter(",").build();
    List<String> labels = new ArrayList<>();
    var readers = new Readers(RecordKind.CSV_ROWS, options, PlanMaker.DECLARED);
    for (Source split :
        StoredFile.put(folder, text.getBytes(UTF_8), 50_000).sources(RecordKind.CSV_ROWS, 1)) {
      try (RowInput rows = readers.rows(split, List.of())) {
        while (rows.next()) {
          labels.add(rows.getString(Column.named("label")));
        }
      }
    }
    List<String> expected = List.of("label", "", "--", "Total", "sep=", "\uFEFFx", "a,1\nb,2\nc");
    assertThat(labels)
        .hasSize(30_014)
        .startsWith(expected.toArray(String[]::new))
        .endsWith(expected.toArray(String[]::new));
  }

  /** The verdict is forged, so any reader that judges the head again refuses it. */
  @Test
  void aHeaderThatThePutSettledIsJudgedAgainOnlyUnderOtherOptions() throws IOException {
    FileSchema sound =
        FileSchema.judge(Records.fetched("/a", "id,paid\n1,10\n2,25\n"), Records.DEFAULTS);
    FileVerdict settled = sound.summary().getVerdict();
    String headless = "7,70\n1,10\n2,25\n";
    assertThat(
            Records.plainRows(Records.DEFAULTS, Records.fetched("/a", headless).judgedAs(settled)))
        .containsExactly("1|10", "2|25");
    TextOptions other = TextOptions.newBuilder().setShortRows(true).build();
    assertThatThrownBy(
            () -> Records.plainRows(other, Records.fetched("/a", headless).judgedAs(settled)))
        .hasMessageContaining("looks like data");
  }
}
