package org.deskfarm.engine.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TaskResult;
import org.deskfarm.format.wire.Workload;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
@Timeout(120)
class StreamingContractTest {
  private static final String SUM =
      "awk -F '\t' 'NR > 1 && $1 \"\" != k { print k \"\t\" n; n = 0 }"
          + " { k = $1 \"\"; n += $2 } END { if (NR) print k \"\t\" n }'";

  @TempDir Path folder;
  private ScriptJob job;

  @BeforeEach
  void newJob() throws IOException {
    job = new ScriptJob(folder).mapper("cat");
  }

  @Test
  void keysAreSortedAsUnsignedBytesAndATablessLineGainsATab() throws IOException {
    job.input("é\t1\nz\t2\ta\nZ\n\na b\t3\na\t4").reducer("cat");
    assertThat(job.run(1)).containsExactly("\t\nZ\t\na\t4\na b\t3\nz\t2\ta\né\t1\n");
  }

  @Test
  void mapsAloneKeepTheOrderAndEveryLineEndingEndsALine() throws IOException {
    job.input("x\n").mapper("printf 'b\\r\\na\\t1\\rc\\n\\nlast'");
    assertThat(job.run(0)).containsExactly("b\t\na\t1\nc\t\n\t\nlast\t\n");
  }

  @Test
  void eachKeyIsReducedOnceThroughCombinersAndSpills() throws IOException {
    Random random = new Random(4);
    Map<String, Integer> expected = new TreeMap<>();
    StringBuilder input = new StringBuilder();
    for (int line = 0; line < 100_000; line++) {
      int rank = (int) Math.pow(5000, random.nextDouble());
      String key = rank == 1 ? "" : List.of("k", "İ", "ß", "日本").get(rank % 4) + rank;
      expected.merge(key, 1, Integer::sum);
      input.append(key).append("\t1\n");
    }
    job.sortBytes = 2 << 20;
    job.input("/in/words", input.toString(), 300_000).combiner(SUM).reducer(SUM);

    assertThat(String.join("", job.run(3)).lines().sorted().toList())
        .isEqualTo(
            expected.entrySet().stream()
                .map(e -> e.getKey() + "\t" + e.getValue())
                .sorted()
                .toList());
  }

  @Test
  void keyFieldsSortAndAPrefixPartitionsAsInHadoopsManual() throws IOException {
    job.input("11.12.1.2\n11.14.2.3\n11.11.4.1\n11.12.1.1\n11.14.2.2\n")
        .reducer("cat")
        .set("stream.map.output.field.separator", ".")
        .set("stream.num.map.output.key.fields", "4")
        .set("map.output.key.field.separator", ".")
        .set("mapreduce.partition.keypartitioner.options", "-k1,2");

    assertThat(job.run(4))
        .contains("11.11.4.1\t\n", "11.12.1.1\t\n11.12.1.2\t\n", "11.14.2.2\t\n11.14.2.3\t\n");
  }

  @Test
  void wholeKeysAreSortedEvenWhenALaterFieldPartitions() throws IOException {
    job.input("b\tx\t1\na\ty\t2\nc\tx\t3\n")
        .set("stream.num.map.output.key.fields", "2")
        .set("mapreduce.partition.keypartitioner.options", "-k2,2");
    assertThat(job.run(1)).containsExactly("a\ty\t2\nb\tx\t1\nc\tx\t3\n");
    assertThat(job.run(2)).containsExactly("b\tx\t1\nc\tx\t3\n", "a\ty\t2\n");
  }

  @Test
  void theComparatorOrdersNumbersOfAnyLength() throws IOException {
    Random random = new Random(5);
    List<BigDecimal> numbers = new ArrayList<>();
    StringBuilder input = new StringBuilder();
    for (int line = 0; line < 3000; line++) {
      long digits = random.nextLong() >> random.nextInt(64);
      numbers.add(BigDecimal.valueOf(digits, random.nextInt(-3, 6)));
      input.append("k\t").append(numbers.getLast().toPlainString()).append('\n');
    }
    job.input(input.toString())
        .reducer("cut -f2")
        .set("stream.num.map.output.key.fields", "2")
        .set(HadoopNames.COMPARATOR, "org.apache.hadoop.mapred.lib.KeyFieldBasedComparator")
        .set(HadoopNames.COMPARATOR_OPTIONS, "-k1,1 -k2,2nr");

    assertThat(job.run(1).getFirst().lines().map(line -> new BigDecimal(line.strip())).toList())
        .hasSameSizeAs(numbers)
        .isSortedAccordingTo(Comparator.reverseOrder());
  }

  @Test
  void separatorsApplyAtEachStage() throws IOException {
    job.input("b::2\na::1::x\n")
        .reducer("sed s/=/,/")
        .set("stream.map.output.field.separator", "::")
        .set("stream.reduce.input.field.separator", "=")
        .set("stream.reduce.output.field.separator", ",")
        .set("mapreduce.output.textoutputformat.separator", ";");
    assertThat(job.run(1)).containsExactly("a;1::x\nb;2\n");
  }

  @Test
  void anEmptyPartitionGivesAnEmptyPart() throws IOException {
    assertThat(job.input("a\t1\n").reducer("wc -l").run(2)).containsExactlyInAnyOrder("", "1\t\n");
  }

  @Test
  void aLineOfManyMegabytesPassesWhole() throws IOException {
    String line = "k\t" + "v".repeat(9_000_000) + "\n";
    assertThat(job.input(line).reducer("cat").run(1).getFirst().equals(line)).isTrue();
  }

  @Test
  void eachSplitOfAMapGetsAFreshProcessThatKnowsItsName() throws IOException {
    job.input("/in/a", "1\n2\n3\n", 4).input("/in/b", "4\n", 4).set("my.rate-x", "7");
    job.mapper(
        "sh -c 'echo $mapreduce_map_input_file $(wc -l) $my_rate_x $OWN $mapreduce_task_ismap'");
    job.program.getStreamingBuilder().putEnvironment("OWN", "mine");

    assertThat(runAsOneMap())
        .isEqualTo("/in/a 2 7 mine true\t\n/in/a 1 7 mine true\t\n/in/b 1 7 mine true\t\n");
  }

  @Test
  void combinedFilesShareAProcessOnlyWhileTheyShareAHeader() throws IOException {
    job.input("/in/a", "x\n1\n", 99).input("/in/b", "y\n2\n", 99).input("/in/c", "x\n3", 99);
    job.set(HadoopNames.INPUT_FORMAT, "org.apache.hadoop.mapred.lib.CombineTextInputFormat");
    job.mapper("sh -c 'echo $mapreduce_map_input_file $stream_csv_header $(cat)'");
    assertThat(runAsOneMap()).isEqualTo("x 1 y 2 x 3\t\n");
    job.program.setRecords(RecordKind.CSV_ROWS);
    job.input("/in/d", "x\n4", 99);
    assertThat(runAsOneMap()).isEqualTo("x 1\t\ny 2\t\nx 3 4\t\n");
  }

  @Test
  void aMapperIsToldWhereInItsFileItStarts() throws IOException {
    job.input("/in/a", "1\n2\n3\n", 4);
    job.mapper("sh -c 'echo $mapreduce_map_input_start $map_input_length $(cat)'");
    assertThat(job.run(0)).containsExactly("0 4 1 2\t\n", "4 2 3\t\n");
  }

  private String runAsOneMap() throws IOException {
    List<Workload> maps = job.workloads.maps(job.program.build(), 0);
    Workload.Builder combined = maps.getFirst().toBuilder();
    maps.subList(1, maps.size()).forEach(combined::mergeFrom);
    combined
        .getTaskBuilder()
        .setProgram(job.program)
        .setAttempt(maps.getLast().getTask().getAttempt());
    return job.text(job.run(combined.build()));
  }

  @Test
  void standardErrorCarriesCountersAndStatus() throws IOException {
    job.input(
            """
            reporter:counter:g,rows,2
            plain
            reporter:counter:g,rows,3
            reporter:counter:bad
            reporter:status:half way
            """)
        .mapper("sh -c 'cat >&2'")
        .run(0);

    assertThat(job.counters).isEqualTo(Map.of("g.rows", 5L));
    assertThat(job.context.status()).isEqualTo("half way");
    assertThat(job.log.text()).isEqualTo("plain\nreporter:counter:bad\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "#!/bin/sh\ncat table\n",
        "#!/usr/bin/env sh\r\ncat table\r\n",
        "\uFEFF#!/bin/sh\r\ncat table\r\n",
        "#!/opt/elsewhere/sh -e\ncat table\n"
      })
  void aShippedScriptRunsHoweverItWasSaved(String script) throws IOException {
    job.input("x\n").ship("map.sh", script).ship("table", "found\t1\n");
    assertThat(job.mapper("map.sh").run(0)).containsExactly("found\t1\n");
    assertThat(job.mapper("./map.sh").run(0)).containsExactly("found\t1\n");
  }

  @Test
  void aTaskCannotChangeTheNextTasksFiles() throws IOException {
    job.input("/in/a", "1\n2\n", 2)
        .ship("table", "a\t1\n")
        .mapper("sh -c 'cat table; echo b >>table'");
    assertThat(job.run(0)).containsExactly("a\t1\n", "a\t1\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,note,n\n1,\"a\nb\",5\n2,\"say \"\"x\"\", ok\",6\n3,,7\n",
        """
        \uFEFF"id","note","n"\r
        "1","a\r
        b","5"\r
        \r
        "2","say ""x"", ok","6"\r
        "3","","7"\
        """,
        "N,Note,ID\n5,\"a\nb\",1\n6,\"say \"\"x\"\", ok\",2\n7,,3\n"
      })
  void csvRowsArriveWholeAndInOneSpellingAtAnyChunkSize(String file) throws IOException {
    for (int chunkSize : List.of(7, 20, 1000)) {
      ScriptJob csv = new ScriptJob(folder).input("/in/a.csv", file, chunkSize).mapper("cat");
      csv.set(StreamingSettings.CSV_COLUMNS, "id,note").program.setRecords(RecordKind.CSV_ROWS);
      assertThat(String.join("", csv.run(0)))
          .isEqualTo("1,\"a\u240Ab\"\t\n2,\"say \"\"x\"\", ok\"\t\n3,\t\n");
    }
  }

  @Test
  void theCsvHeaderIsInTheEnvironment() throws IOException {
    job.input("id,\"a,b\"\n1,2\n").mapper("sh -c 'echo \"$stream_csv_header\"; cat'");
    job.program.setRecords(RecordKind.CSV_ROWS);
    assertThat(job.run(0)).containsExactly("id,\"a,b\"\t\n1,2\t\n");
  }

  @Test
  void aLocalRunTakesASampleFromEveryFile() throws Exception {
    Path script = Files.writeString(folder.resolve("local.sh"), "#!/bin/sh\nsed 's/$/\t1/'\n");
    List<Path> inputs =
        List.of(
            Files.writeString(folder.resolve("a"), "b\na\nunread\n"),
            Files.writeString(folder.resolve("b"), "b\nc\nunread\n"));
    job.mapper("map.sh").reducer(SUM);
    var shipped = ShippedFile.newBuilder().setName("map.sh").setPath(script.toString()).build();
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    var submit = SubmitJob.newBuilder().setProgram(job.program).addShipped(shipped).setReducers(1);
    TaskResult result = LocalStreaming.run(submit.build(), inputs, 4, out);

    assertThat(out.toString(UTF_8)).isEqualTo("a\t1\nb\t2\nc\t1\n");
    assertThat(result.getOutput().getInputRecords()).isEqualTo(4);
  }

  @Test
  void onlyTheMappersOwnScriptOrAnOptionLetsHeadersDiffer() throws IOException {
    var job =
        new ScriptJob(folder)
            .input("/in/1.csv", "paid,reserve\n1,2\n", 99)
            .input("/in/2.csv", "reserve,paid\n3,4\n", 99);
    job.ship("other.sh", ": $stream_csv_header; cat").program.setRecords(RecordKind.CSV_ROWS);

    assertThat(checksHeader(job.mapper("cut -d, -f1"))).isTrue();
    assertThat(checksHeader(job.mapper("sh -c 'sh ./other.sh|sort'"))).isFalse();
    assertThat(checksHeader(job.mapper("cat").set(StreamingSettings.CSV_HEADERS_DIFFER, "true")))
        .isFalse();
  }

  @Test
  void aCommentInThatScriptDoesNot() throws IOException {
    var job = new ScriptJob(folder).input("/in/1.csv", "paid,reserve\n1,2\n", 99);
    job.ship("first.sh", "cut -d, -f1 # not by stream_csv_header")
        .program
        .setRecords(RecordKind.CSV_ROWS);

    assertThat(checksHeader(job.mapper("sh ./first.sh"))).isTrue();
  }

  private static boolean checksHeader(ScriptJob job) throws IOException {
    return job.run(job.workloads.maps(job.program.build(), 0).getFirst())
            .getInputTraits()
            .getHeaderCount()
        > 0;
  }
}
