package org.deskfarm.client.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.deskfarm.engine.input.infer.FileSchema;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.format.schema.Judgements;
import org.deskfarm.format.wire.FileSummary;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.TextOptions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A subtotal's terms may lie in any splits, so splits can't vouch for an earlier release's verdict.
 */
class SurveyJobTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFileOfSeveralSplitsIsLeftToOneReaderOnlyIfItsVerdictIsOutdated(boolean outdated)
      throws IOException {
    List<String> lines = new ArrayList<>();
    FileSummary.Builder summary = FileSummary.newBuilder();
    for (String rows :
        List.of("C1,10.25\nC2,20.10\n", "C3,5.00\nJumla,35.35\nC4,9000.00\nC5,7.25\n")) {
      FileSchema split =
          FileSchema.judge(
              Source.ofBytes("/t", ("label,paid\n" + rows).getBytes(UTF_8)),
              TextOptions.getDefaultInstance());
      lines.add(Base64.getEncoder().encodeToString(split.found("/t").toByteArray()));
      summary.setVerdict(split.summary().getVerdict());
    }
    summary.setJudge(outdated ? 0 : Judgements.VERSION);
    NamedFile file =
        NamedFile.newBuilder()
            .setPath("/t")
            .setManifest(
                Manifest.newBuilder().setSize(Judgements.WHOLE_FILE_BYTES + 1).setSummary(summary))
            .build();

    assertThat(SurveyJob.join(List.of(file), Files.write(folder.resolve("lines"), lines)))
        .hasSize(outdated ? 0 : 1);
    assertThat(SurveyJob.cannotJudge(file)).isEqualTo(outdated);
  }
}
