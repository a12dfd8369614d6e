package org.deskfarm.engine.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.Workload;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A script can't tell how splits were packed into tasks, however untidy or curious it is. */
@EnabledOnOs(OS.LINUX)
@Timeout(180)
@Tag("slow")
class PackingTest {
  private static final List<String> HABITS =
      List.of(
          "cat rows >>kept; cksum <kept",
          "cat rows >>$TMPDIR/kept; cksum <$TMPDIR/kept",
          "cat rows >>../kept; cksum <../kept",
          "echo $(ls -A . $job_local_dir | grep -v /)",
          "cat rows >>rates; cksum <rates",
          "cat notes; rm notes",
          "mkdir locked; touch locked/file; chmod 0 locked",
          "echo $mapreduce_task_partition $mapred_task_partition $mapreduce_task_id",
          "echo ${mapreduce_task_attempt_id%_*}",
          "echo $map_input_file $map_input_start $map_input_length $(wc -l <rows)",
          "(sleep 0.01; echo late) &");

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void anyPackingGivesTheLinesOfOneTaskForEachSplit(long seed) throws IOException {
    var random = new Random(seed);
    List<String> habits = new ArrayList<>(HABITS);
    Collections.shuffle(habits, random);
    ScriptJob job =
        new ScriptJob(folder)
            .ship("rates", "4%\n")
            .ship("notes", "none\n")
            .ship("map.sh", "#!/bin/sh\ncat >rows\n" + String.join("\n", habits) + "\n")
            .mapper("map.sh");
    job.program.setRecords(seed % 3 == 0 ? RecordKind.CSV_ROWS : RecordKind.LINES);
    for (int file = 0; file < 5; file++) {
      var text = new StringBuilder("policy,paid\n");
      random.ints(random.nextInt(60), 0, 1000).forEach(paid -> text.append("p," + paid + "\n"));
      job.input("/in/" + file, text.toString(), 128);
    }
    List<Workload> splits = job.workloads.maps(job.program.build(), 0);
    assertThat(splits).as("some files are cut").hasSizeGreaterThan(5);

    List<Workload> left = new ArrayList<>(job.workloads.maps(job.program.build(), 0));
    Collections.shuffle(left, random);
    List<Workload> packed = new ArrayList<>();
    while (!left.isEmpty()) {
      List<Workload> some = left.subList(0, Math.min(left.size(), 2 + random.nextInt(6)));
      some.sort(Comparator.comparingInt(split -> split.getTask().getMap().getIndex()));
      packed.add(pack(some));
      some.clear();
    }

    assertThat(lines(job, packed)).isEqualTo(lines(job, splits));
  }

  private static Workload pack(List<Workload> splits) {
    Workload.Builder task = splits.getFirst().toBuilder();
    for (Workload split : splits.subList(1, splits.size())) {
      task.addAllExtents(split.getExtentsList())
          .getTaskBuilder()
          .getMapBuilder()
          .addAllSplits(split.getTask().getMap().getSplitsList())
          .addSplitNumbers(split.getTask().getMap().getIndex());
    }
    return task.build();
  }

  private static List<String> lines(ScriptJob job, List<Workload> tasks) throws IOException {
    List<String> lines = new ArrayList<>();
    for (Workload task : tasks) {
      job.text(job.run(task)).lines().forEach(lines::add);
    }
    Collections.sort(lines);
    return lines;
  }
}
