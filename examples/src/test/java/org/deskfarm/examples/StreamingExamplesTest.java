package org.deskfarm.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.deskfarm.engine.job.LocalJob;
import org.deskfarm.engine.stream.LocalStreaming;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TaskResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the scripts in streaming/. A test is skipped if its interpreter isn't installed. */
class StreamingExamplesTest {
  @TempDir Path folder;
  private final Program.Builder program = Program.newBuilder().setMemoryBytes(500_000_000);

  @Test
  void wordCountAgreesWithTheJavaOne() throws Exception {
    Path claims = claims();
    program.getStreamingBuilder().addCombiner("sum_counts.py");

    assertThat(run("wordcount", "count_words.py", "sum_counts.py", claims))
        .isEqualTo(LocalJob.of(WordCount.class).input(claims).run().lines());
  }

  @Test
  void theRiskJobAgreesWithTheJavaOne() throws Exception {
    Path claims = claims();
    program
        .setRecords(RecordKind.CSV_ROWS)
        .putParameters(
            "stream.csv.columns",
            "txn_id,policy_id,claim_id,loss_date,txn_date,paid_cents,reserve_cents")
        .putParameters("stream.num.map.output.key.fields", "2")
        .putParameters("num.key.fields.for.partition", "1")
        .putParameters("stream.reduce.output.field.separator", ",")
        .putParameters("mapreduce.output.textoutputformat.separator", ",");

    assertThat(run("risk", "key_by_claim.py", "total_by_policy.py", claims))
        .isEqualTo(
            LocalJob.of(RiskJob.class).input(claims).run().lines().stream().sorted().toList());
  }

  @Test
  void theReserveRunDoesNotDependOnHowSeedsAreSharedOut() throws Exception {
    List<String> together =
        run("reserve", "simulate.py", "percentiles.py", file("both", "1 500\n2 700\n"));

    assertThat(together).hasSize(6).startsWith("paths\t1200");
    assertThat(
            run("reserve", "simulate.py", "percentiles.py", file("b", "2 700"), file("a", "1 500")))
        .isEqualTo(together);
    assertThat(run("reserve", "simulate.py", "percentiles.py", file("other", "3 1200")))
        .isNotEqualTo(together);
  }

  @Test
  void severityInR() throws Exception {
    program.setRecords(RecordKind.CSV_ROWS);
    Path first =
        file(
            "a",
            """
            line,peril,paid_cents,note
            home,fire,100,"two
            lines, quoted"
            home,fire,-5,
            motor,theft,9000000000,it's #1
            """);
    Path second = file("b", "Paid_Cents,Line,Peril\r\n301,home,fire\r\n");

    assertThat(run("severity", "sum_by_peril.R", "severity.R", first, second, file("empty", "")))
        .containsExactly("home/fire\t2\t200\t301", "motor/theft\t1\t9000000000\t9000000000");
  }

  private List<String> run(String example, String mapper, String reducer, Path... inputs)
      throws Exception {
    List<ShippedFile> shipped;
    try (Stream<Path> files = Files.list(Path.of("streaming", example))) {
      shipped = files.filter(Files::isRegularFile).map(StreamingExamplesTest::shipped).toList();
    }
    program
        .getStreamingBuilder()
        .clearMapper()
        .addMapper(mapper)
        .clearReducer()
        .addReducer(reducer);
    assumeTrue(!mapper.endsWith(".R") || isOnPath("Rscript"), "R is installed");
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    var job = SubmitJob.newBuilder().setProgram(program).addAllShipped(shipped).setReducers(1);
    TaskResult result = LocalStreaming.run(job.build(), List.of(inputs), Long.MAX_VALUE, out);

    assertThat(result.hasOutput()).as(result.toString()).isTrue();
    return out.toString(UTF_8).lines().toList();
  }

  private static ShippedFile shipped(Path file) {
    return ShippedFile.newBuilder()
        .setName(file.getFileName().toString())
        .setPath(file.toString())
        .build();
  }

  private Path claims() throws Exception {
    Path claims = folder.resolve("claims.csv");
    try (OutputStream out = Files.newOutputStream(claims)) {
      Claims.write(5, 3_000_000, 0, 1, out);
    }
    return claims;
  }

  private Path file(String name, String content) throws Exception {
    return Files.writeString(folder.resolve(name), content);
  }

  private static boolean isOnPath(String program) {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(System.getenv("PATH"))
        .anyMatch(folder -> new File(folder, program).canExecute());
  }
}
