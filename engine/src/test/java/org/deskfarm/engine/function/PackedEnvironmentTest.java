package org.deskfarm.engine.function;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PackedEnvironmentTest {
  @TempDir Path unpacked;
  private final Map<String, String> variables = new HashMap<>(Map.of("PYTHONPATH", "/pcs"));

  @ParameterizedTest
  @ValueSource(strings = {"", "libs/", "home/ann/libs/"})
  void packagesComeBeforeThePcsOwn(String within) throws IOException {
    files(within + "rates/__init__.py", within + "rates-2.dist-info/METADATA");
    files("README", "._libs", "__MACOSX/libs/._rates-2.dist-info");

    assertThat(PackedEnvironment.enter(unpacked, variables)).isNull();
    assertThat(searched()).containsSubsequence(unpacked.resolve(within), Path.of("/pcs"));
  }

  @Test
  void aPackageIsNotSearchedForOthers() throws IOException {
    files("rates/__init__.py", "rates/vendor/six-1.dist-info/METADATA");

    assertThat(PackedEnvironment.enter(unpacked, variables)).isNull();
    assertThat(searched()).containsExactly(unpacked, Path.of("/pcs"));
  }

  @Test
  void aVenvWhosePythonIsMissingStillGivesItsPackages() throws IOException {
    files("venv/bin/activate", "venv/lib/python3.12/site-packages/rates.py");
    Files.createSymbolicLink(unpacked.resolve("venv/bin/python3"), unpacked.resolve("nowhere"));

    assertThat(PackedEnvironment.enter(unpacked, variables)).isNull();
    assertThat(searched())
        .containsSubsequence(
            unpacked.resolve("venv/lib/python3.12/site-packages"), Path.of("/pcs"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "envs/model/"})
  void aCondaEnvironmentFindsItsTimeZones(String within) throws IOException {
    files(within + "bin/python3", within + "conda-meta/history", within + "share/zoneinfo/UTC");

    assertThat(PackedEnvironment.enter(unpacked, variables))
        .isEqualTo(unpacked.resolve(within + "bin/python3"));
    assertThat(variables)
        .containsEntry("PYTHONTZPATH", unpacked.resolve(within + "share/zoneinfo").toString())
        .doesNotContainKeys("PYTHONPATH", "GDAL_DATA");
  }

  private void files(String... names) throws IOException {
    for (String name : names) {
      Files.createDirectories(unpacked.resolve(name).resolveSibling(""));
      Files.createFile(unpacked.resolve(name));
    }
  }

  private List<Path> searched() {
    return Stream.of(variables.getOrDefault("PYTHONPATH", "").split(File.pathSeparator, -1))
        .map(Path::of)
        .toList();
  }
}
