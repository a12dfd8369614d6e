package org.deskfarm.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class GlobTest {
  private static final Map<String, List<String>> FOLDERS =
      Map.of(
          "", List.of("in"),
          "/in", List.of("2026", "2025", "_old", "notes"),
          "/in/2025", List.of("a.csv", "b.csv", ".c.csv", "a.txt"),
          "/in/2026", List.of("a.csv", "[a].csv"),
          "/in/_old", List.of("a.csv"));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /in/*                 | /in/2025 /in/2026 /in/notes
          in/*/b.csv            | /in/2025/b.csv
          /*/202?/a.{csv,txt}   | /in/2025/a.csv /in/2025/a.txt /in/2026/a.csv
          /in/2025/[^a].csv     | /in/2025/b.csv
          /in/2025/*.csv        | /in/2025/a.csv /in/2025/b.csv
          /in/_old/*            | /in/_old/a.csv
          /in/2026/[a].csv      | /in/2026/[a].csv
          /in/*.gz              | /in/*.gz
          """)
  void expands(String pattern, String paths) throws Exception {
    assertThat(expand(pattern)).containsExactly(paths.split(" "));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/in/[20", "/in/{2025/a.csv,2026}"})
  void refusesWhatItCannotRead(String pattern) {
    assertThatThrownBy(() -> expand(pattern)).hasMessageContaining("neither a name nor a pattern");
  }

  private static List<String> expand(String pattern) throws Exception {
    return Glob.expand(List.of(pattern), path -> FOLDERS.getOrDefault(path, List.of()));
  }
}
