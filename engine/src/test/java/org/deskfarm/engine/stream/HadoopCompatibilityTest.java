package org.deskfarm.engine.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.process.InputPipe;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TaskResult;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The defaults and settings of Hadoop's that decide a script's answer. */
@EnabledOnOs(OS.LINUX)
@Timeout(120)
class HadoopCompatibilityTest {
  @TempDir Path folder;
  private ScriptJob job;

  @BeforeEach
  void newJob() throws IOException {
    job = new ScriptJob(folder).mapper("cat");
  }

  @Test
  void filesStayWholeUnlessSomethingAsksForCuts() {
    var none = new HadoopSettings(Map.of());
    assertThat(SplitRule.of(none, RecordKind.LINES, 0).wholeFileBytes()).isEqualTo(147_639_500);
    assertThat(SplitRule.of(none, RecordKind.LINES, 1).wholeFileBytes()).isEqualTo(147_639_500);
    assertThat(SplitRule.of(none, RecordKind.LINES, 2).wholeFileBytes()).isZero();
    assertThat(SplitRule.of(none, RecordKind.CSV_ROWS, 0).wholeFileBytes()).isZero();
    var small = new HadoopSettings(Map.of("mapred.max.split.size", "1000"));
    assertThat(SplitRule.of(small, RecordKind.LINES, 0)).isEqualTo(new SplitRule(1100, 1000, 0));
  }

  @Test
  void aLocalTrialShowsWhatCutsAndPartitionsDo() throws Exception {
    job.mapper("sed 1d").reducer("wc -l");
    String file = "header\na\nb\nc\nd\ne\n";
    assertThat(local(file, SubmitJob.newBuilder().setReducers(1))).isEqualTo("5\t\n");
    assertThat(local(file, SubmitJob.newBuilder().setReducers(2))).isEqualTo("3\t\n2\t\n");
    assertThat(local(file, SubmitJob.newBuilder().setReducers(1).setMaps(3))).isEqualTo("3\t\n");
  }

  @Test
  void everySoManyLinesGetAMapperWithTheirOffsets() throws Exception {
    job.mapper("paste -s -d ,")
        .set(HadoopNames.INPUT_FORMAT, "NLineInputFormat")
        .set(HadoopNames.LINES_PER_MAP, "2")
        .set(HadoopNames.IGNORE_KEY, "false");
    String file = "a\r\nbb\r\nc\r\n";
    String expected = "0\ta,3\tbb\n7\tc\n";
    assertThat(local(file, SubmitJob.newBuilder().setReducers(0))).isEqualTo(expected);
    // A single map, as when the file was shorter at the time of counting.
    assertThat(job.input(file).run(0)).containsExactly(expected);
  }

  @Test
  void settingsGiveEachStageItsVariablesAndAreExportedUnderBothNames() throws IOException {
    job.input("x\n")
        .mapper("sh -c 'echo $A $B $C $mapreduce_job_queuename $PYTHONUTF8'")
        .reducer("sh -c 'cat; echo $A $B $C'")
        .set("mapred.child.env", "A=both")
        .set("mapreduce.map.env", "A=map,B=${A}-$TZ")
        .set("mapreduce.reduce.env.C", "1,2")
        .set("mapred.job.queue.name", "night");
    assertThat(job.run(1)).containsExactly("map map-UTC night 1\t\nboth 1,2\t\n");
  }

  @Test
  void aCombinersLinesAreSplitAsAReducersWithoutLosingTheirKeys() throws IOException {
    job.input("/in/a", "a,1\na,2\na,3\n", 4)
        .combiner("cat")
        .reducer("wc -l")
        .set("stream.map.output.field.separator", ",");
    assertThat(String.join("", job.run(3))).isEqualTo("3\t\n");

    var sorted = new ScriptJob(folder).input("/in/a", "a\t2\tx\na\t1\ty\na\t2\tz\n", 6);
    sorted.mapper("cat").combiner("cat").reducer("cut -f2");
    sorted.set("stream.num.map.output.key.fields", "2");
    assertThat(sorted.run(1)).containsExactly("1\t\n2\t\n2\t\n");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          stream.num.reduce.output.key.fields  | 2
          stream.reduce.output.field.separator | ,
          stream.reduce.input.field.separator  | =
          stream.num.map.output.key.fields     | 3
          stream.output.plain                  | true
          """)
  void aCombinerThatChangesNothingChangesNoPartAndNoLine(String setting, String value)
      throws IOException {
    var input = new StringBuilder("alone\nshort\t\nSmith, J\t1\t2\t3\n");
    for (int row = 0; row < 20; row++) {
      input.append("p%d\t%d,5\t%d\t1\n".formatted(row % 4, row, row % 3));
    }
    job.input(input.toString()).set(setting, value).reducer("cat");
    List<String> uncombined = job.run(3);

    assertThat(job.combiner("cat").run(3)).isEqualTo(uncombined);
  }

  @Test
  void aCombinerMayWriteAsItsReducerDoes() throws IOException {
    job.input("k\t1\nk\t2\nk\t3\n")
        .set("stream.reduce.output.field.separator", ",")
        .set("stream.num.reduce.output.key.fields", "2");
    job.combiner("awk '{print $1 \",\" $2 \",1\"}'").reducer("wc -l");
    assertThat(String.join("", job.run(3))).isEqualTo("3\t\n");
  }

  @ParameterizedTest
  @CsvSource({"',', '\t'", "',', ';'", "'\t', ','"})
  void aCombinersValueMayHoldTheSeparatorThatItWasFedWith(String fed, String written)
      throws IOException {
    job.input("k" + fed + "1\nk" + fed + "2\nk" + fed + "3\n")
        .set("stream.map.output.field.separator", fed)
        .set("stream.reduce.input.field.separator", fed)
        .set("stream.reduce.output.field.separator", written);
    job.combiner("awk -F '%s' '{print $1 \"%s\" $2 \"%s1\"}'".formatted(fed, written, fed));
    job.reducer("awk -F '%s' '{n[$1] += $3} END {for (k in n) print k n[k]}'".formatted(fed));
    assertThat(String.join("", job.run(3))).isEqualTo("k3\t\n");
  }

  @Test
  void theReducersKeyFieldsShortenACombinersKey() throws IOException {
    job.input("k\tx\t1\nk\tx\t2\nk\tx\t3\n")
        .set("stream.num.map.output.key.fields", "2")
        .set("stream.num.reduce.output.key.fields", "1");
    job.combiner("awk '{print $1 \"\\t\" $3 \"\\t1\"}'").reducer("wc -l");
    assertThat(String.join("", job.run(3))).isEqualTo("3\t\n");
  }

  @Test
  void keyFieldBasedPartitionerWithNoOptionsHashesTheKeyAsAString() throws IOException {
    job.input("a\t1\nb\t2\n\u00e9\t3\n").set(HadoopNames.PARTITIONER, "KeyFieldBasedPartitioner");
    // The characters are 97, 98 and 233.
    assertThat(job.run(4)).containsExactly("", "a\t1\n\u00e9\t3\n", "b\t2\n", "");
  }

  @Test
  void aggregateTakesInfinitiesAndSumsThatOverflowOnlyOnTheWay() throws IOException {
    String input =
        "DoubleValueSum:a\t1\nDoubleValueSum:a\t-Infinity\nDoubleValueSum:b\tNaN\n"
            + "DoubleValueSum:c\tInfinity\nDoubleValueSum:c\t-Infinity\n"
            + ("LongValueSum:d\t" + Long.MAX_VALUE + "\n").repeat(3)
            + ("LongValueSum:d\t" + Long.MIN_VALUE + "\n").repeat(3);
    for (int chunkSize : List.of(40, 110, 1000)) {
      var shared = new ScriptJob(folder).input("/in/a", input, chunkSize);
      assertThat(shared.reducer("aggregate").run(1))
          .containsExactly("a\t-Infinity\nb\tNaN\nc\tNaN\nd\t-3\n");
    }
  }

  @ParameterizedTest
  @CsvSource({"UTF-8, false, 0", "UTF-8, true, 0", "UTF-8, true, 2", "windows-1252, false, 1"})
  void aLinesOffsetIsItsPlaceInTheFileWhereverThatIsCut(String encoding, boolean marked, int skip)
      throws IOException {
    var random = new Random(skip);
    var file = new ByteArrayOutputStream();
    var expected = new StringBuilder();
    for (int row = 0; row < 60; row++) {
      String line = row + "\u00e9".repeat(random.nextInt(9));
      expected.append(row < skip ? "" : file.size() + "\t" + line + "\n");
      String mark = marked && row == 0 ? "\ufeff" : "";
      file.write(
          (mark + line + (random.nextBoolean() ? "\n" : "\r\n"))
              .getBytes(Charset.forName(encoding)));
    }
    for (int chunkSize : List.of(64, 151, 10_000)) {
      var cut = new ScriptJob(folder).input("/in/a", file.toByteArray(), chunkSize);
      cut.set(HadoopNames.IGNORE_KEY, "false");
      cut.program.getTextBuilder().setEncoding(encoding).setSkipRows(skip);
      assertThat(String.join("", cut.run(0))).isEqualTo(expected.toString());
    }
  }

  @Test
  void plainOutputIsTheMappersLinesWithOrWithoutASort() throws IOException {
    String lines = "1,2\na\t\nb\tc\n";
    job.input(lines).set(StreamingSettings.PLAIN_OUTPUT, "true");
    assertThat(job.run(0)).containsExactly(lines);
    assertThat(job.run(1)).containsExactly(lines);
  }

  @Test
  void aCombinerKeepsTheTabBeforeAnEmptyValue() throws IOException {
    String lines = "a\t\nb\t1\n";
    job.set(StreamingSettings.PLAIN_OUTPUT, "true").combiner("uniq");
    assertThat(job.input(lines + lines).run(1)).containsExactly(lines);
  }

  @Test
  void aCombinerAddsNoTabToALineThatHadNone() throws IOException {
    String lines = "a,1\nb,2\n";
    job.set(StreamingSettings.PLAIN_OUTPUT, "true").combiner("uniq");
    assertThat(job.input(lines + lines).run(1)).containsExactly(lines);
  }

  @Test
  void aLocalTrialReadsItsWholeSampleHoweverUnevenTheFilesAre() throws Exception {
    List<Path> files = new ArrayList<>();
    for (int lines : List.of(1, 700, 0, 300, 40)) {
      files.add(Files.writeString(folder.resolve("file" + lines), "x\n".repeat(lines)));
    }
    SubmitJob submit = SubmitJob.newBuilder().setProgram(job.program).setReducers(0).build();
    for (long sample : List.of(2000, 1041, 1000, 241)) {
      TaskResult result =
          LocalStreaming.run(submit, files, sample, OutputStream.nullOutputStream());
      assertThat(result.getOutput().getInputRecords()).isEqualTo(Math.min(sample, 1041));
    }
  }

  @Test
  void aggregateGivesOneAnswerHoweverItsInputIsShared() throws IOException {
    String input =
        "DoubleValueSum:d\t1e16\n"
            + "DoubleValueSum:d\t1\n".repeat(4)
            + "UniqValueCount:u\ta\nUniqValueCount:u\tb\nUniqValueCount:u\ta\n";
    for (int chunkSize : List.of(20, 45, 1000)) {
      var shared = new ScriptJob(folder).input("/in/a", input, chunkSize);
      assertThat(shared.mapper("cat").reducer("aggregate").run(1))
          .containsExactly("d\t1.0000000000000004E16\nu\t2\n");
    }
    job.input("LongValueSum:a\t1\nLongValueSum:a\t" + Long.MAX_VALUE + "\n").reducer("aggregate");
    assertThatThrownBy(() -> job.run(1)).hasMessageContaining("overflow");
  }

  @Test
  void aReducerMayStopEarlyOnlyIfItIsHead() throws IOException {
    job.input("b\na\n").reducer("true");
    assertThatThrownBy(() -> job.run(1)).hasMessageContaining("without reading");
    var large = new ScriptJob(folder).input("row\n".repeat(200_000)).mapper("cat");
    assertThat(large.reducer("head -n 1").run(1)).containsExactly("row\t\n");
  }

  @Test
  void whereControlZEndsInputNoneOfItMayGoUnread() throws IOException {
    InputPipe stopped =
        new InputPipe() {
          @Override
          public OutputStream into(Process process) {
            return OutputStream.nullOutputStream();
          }

          @Override
          public int unread() {
            return 1;
          }

          @Override
          public boolean mayEndAtControlZ() {
            return true;
          }
        };
    for (String text : List.of("ab\n", "a\u001Ab\n")) {
      var input =
          new ScriptInput(
              stopped, new ProcessBuilder("true").start(), Tolerance.ANY, new TaskContext(0));
      input.scriptEnded();
      input.feed(lines -> lines.write(text.getBytes(UTF_8)));
      assertThat(input.wasLeftUnread()).isEqualTo(text.contains("\u001A"));
    }
  }

  @Test
  void aScriptsOwnWordOnItsProgressCounts() throws IOException {
    job.input("x\n").mapper("sh -c 'echo reporter:progress:40% >&2; cat'").run(0);
    assertThat(job.context.progress()).isEqualTo(0.4);
  }

  private String local(String content, SubmitJob.Builder submit) throws Exception {
    Path file = Files.writeString(folder.resolve("input"), content);
    var out = new ByteArrayOutputStream();
    TaskResult result =
        LocalStreaming.run(submit.setProgram(job.program).build(), List.of(file), 1000, out);
    assertThat(result.hasOutput()).as(result.toString()).isTrue();
    return out.toString(UTF_8);
  }
}
