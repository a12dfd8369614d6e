package org.deskfarm.client.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutdatedVerdictsTest {
  private static final List<NamedFile> GIGABYTES =
      IntStream.range(0, 60_000)
          .mapToObj(
              number ->
                  NamedFile.newBuilder()
                      .setPath("/claims/" + number)
                      .setManifest(Manifest.newBuilder().setSize(1_000_000_000))
                      .build())
          .toList();

  @ParameterizedTest
  @CsvSource({"0, 0", "5, 1", "250, 3", "2000, 20", "2001, 1", "60000, 1"})
  void everyOutdatedFileIsInOneOfAFewSurveys(int files, int surveys) {
    List<NamedFile> outdated = GIGABYTES.subList(0, files);
    List<List<NamedFile>> planned = OutdatedVerdicts.inSurveys(outdated, GIGABYTES);
    assertThat(planned).hasSize(surveys);
    assertThat(planned.stream().flatMap(List::stream).toList()).isEqualTo(outdated);
  }
}
