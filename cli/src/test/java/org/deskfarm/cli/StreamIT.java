package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The {@code stream} and {@code job} commands, on a calm cluster. */
final class StreamIT {
  @TempDir static Path folder;
  private static Farm farm;

  @BeforeAll
  static void start() throws Exception {
    farm = Farm.start(folder, 3);
    farm.ok("put", Samples.text(folder.resolve("words"), "b\na\nb\n"), "/words");
  }

  @AfterAll
  static void stop() throws Exception {
    farm.close();
  }

  @Test
  void scriptsGetTheirFilesAndSettingsOnTheClusterAndLocally() throws Exception {
    Samples.text(
        folder.resolve("scripts/tag.sh"),
        "echo reporter:counter:tags,runs,1 >&2; sed \"s/$/\t$TAG$my_setting/\"\n");
    List<Object> job =
        List.of(
            "stream",
            "--mapper",
            "sh m.sh",
            "--reducer",
            "uniq",
            "--files",
            "scripts/tag.sh#m.sh",
            "--cmdenv",
            "TAG=x=",
            "-D",
            "my.setting=y",
            "--input",
            "wor[a-d]?");

    Deskfarm.Result local = farm.ok(with(job, "--local"));
    Deskfarm.Result remote = farm.ok(with(job, "--output", "/tagged"));

    assertThat(local.out().lines()).containsExactly("a\tx=y", "b\tx=y");
    assertThat(farm.lines("/tagged")).containsExactly("a\tx=y", "b\tx=y");
    assertThat(remote.err()).contains("runs");
    assertThat(remote.out()).isEmpty();
  }

  @Test
  void theLimitOnCountersIsForTheWholeJob() throws Exception {
    Samples.text(
        folder.resolve("count.sh"),
        "cat; seq 600 | sed \"s/.*/reporter:counter:g,${OWN:+$mapreduce_task_partition}n&,1/\""
            + " >&2\n");
    for (int file = 0; file < 20; file++) {
      Samples.text(folder.resolve("twenty/" + file), "a\n");
    }
    farm.ok("put", "twenty", "/twenty");
    List<Object> job =
        List.of(
            "stream", "--mapper=sh count.sh", "--files=count.sh", "--input=/twenty", "--maps=20");

    assertThat(farm.ok(with(job, "--output", "/same-names")).err())
        .containsPattern("g\\.n600 +20\\b");
    assertThat(farm.refused(with(job, "--cmdenv", "OWN=1", "--output", "/own-names")))
        .contains("1000 counters");
  }

  @Test
  void filesKeepHowToReadThemAndOutputsKeepTheirColumns() throws Exception {
    Files.writeString(
        folder.resolve("de.csv"),
        "Paid;City;Day\n1.250;Zürich;7.5.2024\n",
        StandardCharsets.ISO_8859_1);
    Samples.text(folder.resolve("mixed/us.csv"), "city,day,paid\nZürich,2024-05-08,1.250");
    Samples.text(folder.resolve("mixed/_late.csv"), "city,day,paid\nBern,2024-05-09,1\n");
    Samples.text(folder.resolve("mixed/Thumbs.db"), "litter");
    farm.ok("put", "mixed", "/mixed");
    farm.ok(
        "put",
        "de.csv",
        "/mixed/",
        "--encoding",
        "windows-1252",
        "--decimal-mark",
        ",",
        "--date-format",
        "dd.MM.yyyy");
    List<String> table =
        List.of("city,day,paid", "Zürich,2024-05-07,1250", "Zürich,2024-05-08,1.250");
    List<Object> job =
        List.of("stream", "--mapper", "cat", "--input", "/mixed", "--output", "/plain");

    assertThat(farm.refused(with(job, "--csv"))).contains("/mixed/de.csv", "--csv-columns");
    Deskfarm.Result ran =
        farm.ok(with(job, "--csv-columns", "city,day,paid", "--output-columns", "city,day,paid"));
    farm.ok("get", "/plain", "plain.csv", "--table");
    farm.ok("get", "/mixed", "mixed.csv", "--table");
    farm.ok(
        "stream",
        "--csv-columns",
        "paid",
        "--mapper",
        "cat",
        "--input",
        "/plain",
        "--output",
        "/paid");

    assertThat(ran.err()).contains("/mixed/_late.csv").doesNotContain("Thumbs");
    assertThat(Files.readAllLines(folder.resolve("plain.csv"))).isEqualTo(table);
    assertThat(Files.readAllLines(folder.resolve("mixed.csv")))
        .containsExactly("Paid,City,Day", "1250,Zürich,2024-05-07", "1.250,Zürich,2024-05-08");
    assertThat(farm.lines("/paid")).containsExactly("1.250\t", "1250\t");
    assertThat(farm.refused("get", "/paid", "paid.csv", "--table")).contains("--output-columns");
    assertThat(folder.resolve("paid.csv")).doesNotExist();
  }

  @Test
  void smallFilesThatShareObjectsAreEachReadOnceAndOutliveEachOther() throws Exception {
    List<String> lines = new ArrayList<>();
    for (int file = 0; file < 300; file++) {
      String line = "%03d\t%s".formatted(file, "x".repeat(file % 50 == 0 ? 70_000 : file * 20));
      Samples.text(folder.resolve("small/%03d".formatted(file)), line + "\n");
      lines.add(line);
    }
    farm.ok("put", "small", "/small");

    farm.ok(
        "stream", "--mapper", "cat", "--combine-files", "--input", "/small", "--output", "/all");
    farm.ok("mv", "/small/123", "/survivor");
    assertThat(farm.ok("cat", "/small").out().lines()).hasSize(299).isSubsetOf(lines);
    farm.ok("rm", "-r", "--purge", "/small");

    assertThat(farm.lines("/all")).containsExactlyInAnyOrderElementsOf(lines);
    assertThat(farm.ok("cat", "/survivor").out()).isEqualTo(lines.get(123) + "\n");
  }

  @Test
  void aFileWithinTheLeastSplitSizeGoesToOneMapper() throws Exception {
    Samples.text(folder.resolve("titled"), "title\n" + "row\t1\n".repeat(1_000));
    farm.ok("put", "titled", "/titled", "--chunk-size", 1_000);

    farm.ok(
        "stream",
        "--mapper",
        "sed 1d",
        "-D",
        "mapred.min.split.size=" + Long.MAX_VALUE,
        "--maps",
        6,
        "--input",
        "/titled",
        "--output",
        "/untitled");

    assertThat(farm.lines("/untitled")).hasSize(1_000).containsOnly("row\t1");
  }

  @Test
  void byDefaultAFileHasOneMapperAndAJobOneReducer() throws Exception {
    Samples.text(folder.resolve("big/rows"), "title\n" + ("x".repeat(999) + "\n").repeat(34_000));
    Samples.text(folder.resolve("big/empty"), "");
    farm.ok("put", "big", "/big");
    List<Object> job = List.of("stream", "--input=/big", "--output=/counted", "--replace");

    var total = farm.ok(with(job, "--mapper=sed 1d", "--reducer=wc -l", "--json"));
    assertThat(total.number("reducers")).isEqualTo(1);
    assertThat(farm.lines("/counted")).containsExactly("34000\t");

    var shared = farm.ok(with(job, "--mapper=wc -l", "--reducers=auto", "--json"));
    assertThat(shared.number("reducers")).isEqualTo(2);
    assertThat(farm.lines("/counted")).containsExactlyInAnyOrder("0\t", "34001\t");

    farm.ok(with(job, "--mapper=wc -l", "-Dmapred.max.split.size=5000000"));
    assertThat(farm.lines("/counted")).hasSizeGreaterThan(5);
  }

  @Test
  void aHadoopCommandLineRunsAsItIsWritten() throws Exception {
    Samples.text(folder.resolve("seeds"), "1\n22\n" + "3".repeat(40) + "\n4\n5\n");
    Samples.text(folder.resolve("lib/rate"), "4%\n");
    Samples.text(
        folder.resolve("src/run.sh"),
        "#!/bin/sh\n"
            + "echo $mapred_job_name $mapreduce_job_maps $(cat lib/rate) $(wc -l <stored) $(cut"
            + " -f1)\n");
    farm.ok("put", "seeds", "/seeds");

    String line =
        """
        stream -D mapred.line.input.format.linespermap=2 -files lib,hdfs:///words#stored
        -jobconf mapred.job.name=night -input hdfs://name:8020/seeds -output scenarios
        -inputformat org.apache.hadoop.mapred.lib.NLineInputFormat
        -mapper src/run.sh -file src/run.sh -numReduceTasks 0 --json
        """;
    var report = farm.ok((Object[]) line.strip().split("\\s+"));

    assertThat(report.number("maps")).isEqualTo(3);
    assertThat(farm.ok("cat", "/scenarios").out().lines())
        .containsExactly("night 3 4% 3 0 2\t", "night 3 4% 3 5 46\t", "night 3 4% 3 48\t");
  }

  @Test
  void independentKeysAreReducedInRangesThatKeepAPartitionKeyTogether() throws Exception {
    var rows = new StringBuilder();
    var random = new Random(7);
    for (int row = 0; row < 200_000; row++) {
      rows.append(
          "p%d\t%d\t%x%x%x\n"
              .formatted(row % 50, row, random.nextLong(), random.nextLong(), random.nextLong()));
    }
    farm.ok("put", Samples.text(folder.resolve("policies"), rows.toString()), "/policies");

    var report =
        farm.ok(
            "stream",
            "--mapper=cat",
            "--reducer=sh -c 'cut -f1 | uniq -c'",
            "--key-fields=2",
            "--partition-fields=1",
            "--independent-keys",
            "--pure-map",
            "--input=/policies",
            "--output=/per-policy",
            "--json");

    assertThat(report.number("ranges")).isGreaterThan(1);
    assertThat(farm.lines("/per-policy")).hasSize(50).allMatch(each -> each.contains(" 4000 p"));
  }

  @Test
  void aBrokenScriptExplainsItselfAndLeavesTheOldResult() throws Exception {
    List<Object> job =
        List.of("stream", "--input", "/words", "--output", "/nightly", "--reducers", 0);
    farm.ok(with(job, "--mapper", "sed s/$/\\\\t1/"));
    List<String> old = farm.lines("/nightly");
    assertThat(farm.refused(with(job, "--mapper", "cat"))).contains("/nightly");
    Samples.text(folder.resolve("broken.sh"), "printf '\\033[2Jno such table\\n' >&2; exit 7\n");

    Deskfarm.Result failed =
        farm.run(
                with(
                    job, "--mapper", "sh broken.sh", "--files", "broken.sh", "--replace", "--json"))
            .expect(1);

    assertThat(failed.err()).contains("no such table", "/words", "7").doesNotContain("\033");
    assertThat(farm.ok("job", "logs", failed.number("id")).out())
        .contains("no such table", "on PC")
        .doesNotContain("\033");
    assertThat(farm.lines("/nightly")).hasSize(3).isEqualTo(old);
    farm.ok(with(job, "--mapper", "grep a", "--replace"));
    assertThat(farm.lines("/nightly")).hasSize(1);
  }

  @Test
  void aDetachedJobIsFoundAgainByItsTokenAndCanBeCancelled() throws Exception {
    Object[] submit = {
      "stream",
      "--mapper",
      "sleep 600",
      "--input",
      "/words",
      "--output",
      "/never",
      "--token",
      "monday",
      "--detach"
    };
    String id = farm.ok(submit).out().strip();

    assertThat(farm.ok(submit).out().strip()).isEqualTo(id);
    assertThat(farm.ok("job", "list").out())
        .containsPattern("(?m)^ *" + id + " +running .*/never$");
    assertThat(
            farm.refused(
                "stream",
                "--mapper",
                "cat",
                "--input",
                "/words",
                "--output",
                "/other",
                "--token",
                "monday"))
        .contains("job " + id);
    Deskfarm waiter = farm.begin("job", "wait", id);
    farm.ok("job", "cancel", id);

    assertThat(waiter.await().expect(1).err()).contains("cancelled");
    assertThat(farm.ok("job", "status", id).out()).contains("cancelled");
    assertThat(farm.ok("job", "explain", id).out()).contains("PHASE");
    farm.refused("ls", "/never");
    farm.refused("job", "status", 999_999);
  }

  private static Object[] with(List<Object> common, Object... more) {
    return Stream.concat(common.stream(), Stream.of(more)).toArray();
  }
}
