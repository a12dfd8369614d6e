package org.deskfarm.engine.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.spi.ToolProvider;
import org.deskfarm.api.Job;
import org.deskfarm.format.wire.RecordKind;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobInspectorTest {
  private static final String SOURCE =
      """
      package acme;
      import org.deskfarm.api.*;
      public class Jobs {
        public static class Totals extends CsvJob implements IndependentKeys {
          final TextField key = groupBy().textField();
          public void setUp() { longParameter("limit", 1); }
          public void map(Row row, Emitter out) {}
        }
        public static class Dice extends GeneratorJob {
          public void generate(int task, int tasks, Emitter out) {}
        }
        static class Hidden extends Dice {}
        public static class Eager extends Dice { String name = parameter("name"); }
        public static class Needy extends Dice { public void setUp() { parameter("name"); } }
        public static class Muddled extends Dice {
          LongField first = value().longField(), second = groupBy().longField();
        }
      }
      """;

  @TempDir static Path folder;
  private static Path jar;

  @BeforeAll
  static void buildJar() throws Exception {
    Path source = Files.writeString(folder.resolve("Jobs.java"), SOURCE);
    File api = new File(Job.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    jar = folder.resolve("jobs.jar");
    tool("javac", "-cp", api.toString(), "-d", folder.toString(), source.toString());
    tool("jar", "cf", jar.toString(), "-C", folder.toString(), "acme");
  }

  @Test
  void tellsAJobsShape() throws Exception {
    assertThat(JobInspector.inspect(jar, "acme.Jobs$Totals", Map.of()))
        .isEqualTo(new JobShape(RecordKind.CSV_ROWS, true, true, true));
    assertThat(JobInspector.inspect(jar, "acme.Jobs$Dice", Map.of()))
        .isEqualTo(new JobShape(RecordKind.LINES, false, false, false));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "acme.Nothing | has no class acme.Nothing.",
        "totals | Did you mean acme.Jobs$Totals?",
        "acme.Jobs | must extend LineJob, CsvJob or GeneratorJob",
        "acme.Jobs$Hidden | must be public",
        "acme.Jobs$Eager | not in the constructor",
        "acme.Jobs$Needy | needs the parameter 'name'. (at Jobs.java:14)",
        "acme.Jobs$Totals | 'limit' must be a whole number, not 'ten'",
        "acme.Jobs$Muddled | Declare fields in this order"
      })
  void explainsWhatIsWrong(String className, String message) {
    assertThatThrownBy(() -> JobInspector.inspect(jar, className, Map.of("limit", "ten")))
        .isInstanceOf(InvalidJobException.class)
        .hasMessageContaining(message);
  }

  @Test
  void refusesWhatIsNotAJar() {
    assertThatThrownBy(() -> JobInspector.inspect(folder.resolve("none.jar"), "A", Map.of()))
        .hasMessageContaining("There is no jar at");
    assertThatThrownBy(() -> JobInspector.inspect(folder.resolve("Jobs.java"), "A", Map.of()))
        .hasMessageContaining("can't be read as a jar");
  }

  private static void tool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
