package org.deskfarm.engine.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.deskfarm.engine.JobJars;
import org.deskfarm.engine.isolation.JobCode;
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
        public static class Lower extends Dice { public void setup() {} }
        public static class Later extends Helped { public void setup() {} }
        static class Base extends Dice { public void setUp() {} }
        public static class OnBase extends Base { public void setup() {} }
        static class WrongBase extends Dice { public void setup() {} }
        public static class OnWrongBase extends WrongBase {}
        public static class Closing extends Dice { void cleanup(Emitter out) {} }
        public static class Overload extends Dice { public void reduce(Group g, Emitter out) {} }
        public static class Renamed extends Dice { public void atEnd(Output out) {} }
        public static class Leaving extends Dice { public void setUp() { System.exit(0); } }
        public static class Helped extends Dice {
          public void setUp() { java.time.LocalDate.parse("1 Dec 2025", format()); }
          java.time.format.DateTimeFormatter format() {
            return java.time.format.DateTimeFormatter.ofPattern("d MMM yyyy");
          }
          public void generate(int task, int tasks, Emitter out) { flush(out); }
          public void flush(Emitter out) {}
        }
        public static class Reading extends Helped {
          public void setUp() {
            super.setUp();
            if (new java.io.File("rates.txt").exists()) groupBy().textField();
            if (getClass().getResource("/org/junit/jupiter/api/Test.class") != null) parameter("no");
          }
        }
      }
      """;

  @TempDir static Path folder;
  private static Path jar;

  @BeforeAll
  static void buildJar() throws Exception {
    jar = JobJars.build(folder, SOURCE);
  }

  @Test
  void aBurstOfSubmitsStartsFewProcesses() throws Exception {
    Set<Long> started = new HashSet<>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<JobShape>> shapes =
          IntStream.range(0, 30)
              .mapToObj(
                  at ->
                      threads.submit(
                          () ->
                              SetUpProcess.recentShape(
                                  jar, "acme.Jobs$Totals", Map.of("limit", "" + at % 2))))
              .toList();
      while (!shapes.stream().allMatch(Future::isDone)) {
        ProcessHandle.current()
            .children()
            .filter(child -> child.info().commandLine().orElse("").contains("deskfarm-set-up-"))
            .forEach(child -> started.add(child.pid()));
        Thread.sleep(10);
      }
      assertThat(shapes).allMatch(each -> each.resultNow().hasReducer());
    }
    assertThat(started).hasSizeBetween(1, 6);
  }

  @Test
  void tellsAJobsShape() throws Exception {
    assertThat(inspect(jar, "acme.Jobs$Totals", Map.of()))
        .isEqualTo(
            new JobShape(
                RecordKind.CSV_ROWS,
                true,
                true,
                true,
                false,
                false,
                true,
                false,
                false,
                List.of(),
                List.of()));
    assertThat(inspect(jar, "acme.Jobs$Dice", Map.of()))
        .isEqualTo(
            new JobShape(
                RecordKind.LINES,
                false,
                false,
                false,
                false,
                false,
                true,
                false,
                false,
                List.of(),
                List.of()));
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
        "acme.Jobs$Lower | setup() would never be called",
        "acme.Jobs$Later | setup() would never be called",
        "acme.Jobs$OnBase | setup() would never be called",
        "acme.Jobs$OnWrongBase | setup() would never be called",
        "acme.Jobs$Closing | 'public void finishMap(Emitter)'",
        "acme.Jobs$Overload | 'public void reduce(Group, Output)'",
        "acme.Jobs$Renamed | 'public void finishReduce(Output)'",
        "acme.Jobs$Leaving | it called System.exit",
        "acme.Jobs$Muddled | Declare fields in this order"
      })
  void explainsWhatIsWrong(String className, String message) {
    assertThatThrownBy(() -> inspect(jar, className, Map.of("limit", "ten")))
        .isInstanceOf(InvalidJobException.class)
        .hasMessageContaining(message);
  }

  @Test
  void setUpFindsWhatItWouldInATask() throws Exception {
    Locale own = Locale.getDefault();
    Locale.setDefault(Locale.GERMANY);
    try {
      assertThat(inspect(jar, "acme.Jobs$Helped", Map.of()).hasReducer()).isFalse();
      assertThat(Locale.getDefault()).isEqualTo(Locale.GERMANY);
    } finally {
      Locale.setDefault(own);
    }
    JobInspector.Provider rates = working -> Files.createFile(working.resolve("rates.txt"));
    assertThat(JobInspector.inspect(jar, "acme.Jobs$Reading", Map.of(), rates).shape().hasReducer())
        .isTrue();
  }

  @Test
  void aGuestsAnswerIsNotUsedForOtherParameters() throws Exception {
    JobInspector.inspectApart(jar, "acme.Jobs$Needy", Map.of("name", "x"));

    assertThatThrownBy(() -> JobInspector.inspectApart(jar, "acme.Jobs$Needy", Map.of()))
        .hasMessageContaining("needs the parameter 'name'");
  }

  @Test
  void refusesWhatIsNotAJar() {
    assertThatThrownBy(() -> inspect(folder.resolve("none.jar"), "A", Map.of()))
        .hasMessageContaining("There is no jar at");
    assertThatThrownBy(() -> inspect(jar.resolveSibling("Jobs.java"), "A", Map.of()))
        .hasMessageContaining("can't be read as a jar");
  }

  private static JobShape inspect(Path jar, String className, Map<String, String> parameters)
      throws InvalidJobException {
    return JobInspector.inspect(jar, className, parameters, JobInspector.Provider.NOTHING).shape();
  }

  @Test
  void oneInspectionsEndDoesNotCloseTheJarUnderAnother() throws Exception {
    try (var code = new JobCode(List.of(jar));
        var loader = code.newLoader();
        var reading = loader.getResourceAsStream("acme/Jobs.class")) {
      try (var other = code.newLoader()) {
        other.getResourceAsStream("acme/Jobs.class").close();
      }

      assertThat(reading.readAllBytes()).isNotEmpty();
    }
  }
}
