package org.deskfarm.engine.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares part files, byte for byte, with those that record.sh had real Hadoop write. */
@EnabledOnOs(OS.LINUX)
class SameAsHadoopTest {
  private static final Path RECORDED = Path.of("src/test/resources/hadoop-streaming");

  static List<String> cases() throws IOException {
    return Files.readAllLines(RECORDED.resolve("cases.txt"));
  }

  @ParameterizedTest
  @MethodSource("cases")
  void theSameCommandsGiveTheSameParts(String line, @TempDir Path folder) throws IOException {
    List<String> fields = List.of(line.split("\\|", -1));
    ScriptJob job = new ScriptJob(folder).input(Files.readString(RECORDED.resolve("input.txt")));
    job.mapper(fields.get(2));
    if (!fields.get(3).isEmpty()) {
      job.reducer(fields.get(3));
    }
    for (String setting : fields.subList(4, fields.size())) {
      String[] nameAndValue = setting.split("=", 2);
      job.set(nameAndValue[0], nameAndValue[1]);
    }
    List<String> parts = job.run(Integer.parseInt(fields.get(1)));

    assertThat(parts.stream().map(part -> part + "-- end of part\n").collect(Collectors.joining()))
        .isEqualTo(Files.readString(RECORDED.resolve("expected/" + fields.getFirst() + ".txt")));
  }
}
