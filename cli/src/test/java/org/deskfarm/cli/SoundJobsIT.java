package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Jobs with nothing wrong in them, which must commit and be reported truly. */
final class SoundJobsIT extends OnOneFarm {
  @Test
  void aTaskThatReadsOrWritesSlowlyIsNotSilent() throws Exception {
    Path jar =
        jar(
            "Trickle",
            """
            public class Trickle extends GeneratorJob {
              public void generate(int task, int tasks, Emitter out) throws Exception {
                for (int line = 0; line < 30; line++) {
                  out.output().append(line).endLine();
                  Thread.sleep(200);
                }
              }
            }
            """);
    farm.ok("put", write("thirty", "a\n".repeat(30)), "/thirty");

    farm.ok(
        "run",
        "--jar",
        jar,
        "--class=Trickle",
        "--maps=1",
        "--task-timeout=3s",
        "--output=/written");
    farm.ok(
        "stream",
        "--mapper=sh -c 'while read line; do sleep 0.2; done'",
        "--task-timeout=3s",
        "--input=/thirty",
        "--output=/read");
  }

  @Test
  void foldingABusyKeyNeedsRoomOnlyForItsLatestText() throws Exception {
    Path jar =
        jar(
            "Newest",
            """
            public class Newest extends LineJob implements Combiner {
              final LongField key = groupBy().longField();
              final LongField serial = value().longField();
              final TextField remark = value().textField();
              final CombinerField replaced = combinerField();

              public void map(Line line, Emitter out) {
                for (int row = 0; row < 100_000; row++) {
                  out.set(key, 1).set(serial, row).set(remark, "r".repeat(2_000 + row % 2 * 2_000)).emit();
                }
              }

              public void combine(Total total, Tuple next) {
                total.set(replaced, total.get(replaced) + next.get(replaced) + 1);
                total.set(remark, next.get(remark));
              }

              public void reduce(Group group, Output out) {
                long rows = 0;
                while (group.next()) {
                  rows += 1 + group.get(replaced);
                }
                out.append(rows).endLine();
              }
            }
            """);
    farm.ok("put", write("seed", "a\n"), "/seed");

    farm.ok(
        "run",
        "--jar",
        jar,
        "--class=Newest",
        "--memory=128MB",
        "--input=/seed",
        "--output=/newest",
        "--incremental=/newest.state");

    assertThat(farm.lines("/newest")).containsExactly("100000");
  }

  @Test
  void manyDamagedRunsAreAllMappedAgain() throws Exception {
    var random = new Random(1);
    write(
        "long",
        Stream.generate(() -> new BigInteger(16_000, random).toString(16) + "\n")
            .limit(45)
            .collect(Collectors.joining()));
    farm.ok("put", "long", "/long");
    Object[] night = {
      "stream",
      "--mapper=cat",
      "--reducer=wc -l",
      "--lines-per-map=1",
      "--input=/long",
      "--output=/count",
      "--replace",
      "--incremental=/count.state"
    };

    Set<Path> older = copies();
    farm.ok(night);
    for (Path copy : copies()) {
      if (!older.contains(copy) && copy.toFile().length() > 1_500) {
        flipABit(copy);
      }
    }

    farm.ok(night);

    assertThat(farm.lines("/count")).map(String::strip).containsExactly("45");
  }

  @Test
  void aRepeatDoesNotJoinAJobWhoseOutputIsLost() throws Throwable {
    farm.ok("put", write("claims", "a\t1\n"), "/claims");
    Object[] job = {
      "stream",
      "--mapper=cat",
      "--reducers=0",
      "--input=/claims",
      "--output=/totals",
      "--replace",
      "--token=may"
    };
    Set<Path> older = copies();
    farm.ok(job);
    for (Path copy : copies()) {
      if (!older.contains(copy)) {
        flipABit(copy);
      }
    }
    farm.run("fsck", "/totals").expect(1);

    assertDoneOrRefused(
        farm.run(job), "/totals", () -> assertThat(farm.lines("/totals")).containsExactly("a\t1"));
  }

  @Test
  void aTimeOfDayDoesNotMoveWhileTheSubmitWaits() throws Exception {
    farm.ok("put", write("due", "a\n"), "/due");
    ZonedDateTime due = ZonedDateTime.now(ZoneId.systemDefault()).plusHours(1).withNano(0);
    Deskfarm job;
    try {
      farm.peer(0).sleep();
      farm.peer(1).sleep();
      job =
          begin(
              "stream",
              "--mapper=cat",
              "--input=/due",
              "--output=/timely",
              "--json",
              "--timeout=5m",
              "--deadline=%tT".formatted(due));
      Thread.sleep(12_000);
    } finally {
      farm.peer(0).wake();
      farm.peer(1).wake();
    }

    Instant reported =
        Instant.parse(job.await().expect(0).json().getAsJsonObject().get("deadline").getAsString());

    assertThat(Duration.between(due.toInstant(), reported))
        .as("the deadline's drift")
        .isLessThan(Duration.ofSeconds(5));
  }
}
