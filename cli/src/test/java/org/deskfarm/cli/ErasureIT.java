package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a job has seen of a record reaches no other user, and doesn't outlive a purge. */
class ErasureIT extends OnOneFarm {
  @Test
  void aPurgedRecordLeavesAFailedJobAndEveryDisk() throws Exception {
    String record = "P7654321;asthma";
    farm.ok("put", write("medical", record + "\n"), "/medical");
    String job = failedJob("/medical", "sh -c 'cat >&2; exit 3'");
    assertThat(farm.ok("job", "logs", job).out()).contains(record);
    assertThat(mayBeOnADisk(record)).isTrue();

    farm.ok("rm", "--purge", "/medical");

    assertThat(farm.refused("job", "retry", job)).contains("purged");
    assertThat(farm.ok("job", "logs", job).out()).doesNotContain(record);
    assertThat(farm.ok("job", "list", "--json").out()).doesNotContain(record);
    Farm.eventually("the record leaves the disks", () -> !mayBeOnADisk(record));
  }

  @Test
  void aPurgedTableLeavesTheFailedJobThatShippedIt() throws Exception {
    farm.ok("put", write("one", "1\n"), "/one");
    Set<Long> before = farm.objects();
    farm.ok("put", write("holders", "P2223334\n"), "/holders");
    String job = failedJob("/one", "sh -c 'cat holders >&2; exit 3'", "--files=store:/holders");

    farm.ok("rm", "--purge", "/holders");

    assertThat(farm.refused("job", "retry", job)).contains("purged");
    assertThat(farm.ok("job", "logs", job).out()).doesNotContain("P2223334");
    Farm.eventually("the copy is deleted", () -> before.containsAll(farm.objects()));
  }

  @Test
  void aPurgedTableLeavesTheStateThatWasMadeWithIt() throws Exception {
    farm.ok("put", write("day", "1\n"), "/day");
    farm.ok("put", write("names", "LongValueSum:P5556667\t1\n"), "/names");
    farm.ok(
        "stream",
        "--input=/day",
        "--output=/joined",
        "--files=store:/names",
        "--mapper=sh -c 'cat >/dev/null; cat names'",
        "--reducer=aggregate",
        "--incremental=/joined.state");
    assertThat(farm.ok("ls", "--json", "/joined.state").out())
        .containsPattern("\"(size|bytes)\": ?[1-9]");

    farm.ok("rm", "--purge", "/names");

    assertThat(farm.ok("ls", "--json", "/joined.state").out())
        .containsPattern("\"(size|bytes)\": ?0");
  }

  @Test
  void anotherUserLearnsNothingOfACommand() throws Exception {
    farm.ok("put", write("claims", "none\n"), "/claims");
    farm.ok("user", "add", "bob");
    String job = failedJob("/claims", "ls P1112223");

    assertThat(farm.ok("job", "list", "--name", "ls P1112223").out()).contains("/claims-out");
    assertThat(farm.ok("--profile=bob.profile", "job", "list", "--json").out())
        .contains("/claims-out")
        .doesNotContain("P1112223");
    assertThat(farm.run("--profile=bob.profile", "job", "status", job, "--json").out())
        .contains("failed")
        .doesNotContain("P1112223");
    assertThat(farm.ok("--profile=bob.profile", "job", "list", "--name", "ls P1112223").out())
        .doesNotContain("/claims-out");
  }

  private static String failedJob(String input, String mapper, String... more) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                "stream",
                "--input=" + input,
                "--output=" + input + "-out",
                "--mapper=" + mapper,
                "--detach"));
    command.addAll(List.of(more));
    String job = farm.ok(command.toArray()).out().strip();
    farm.run("job", "wait", job).expect(1);
    return job;
  }

  private static boolean mayBeOnADisk(String text) throws IOException {
    try (Stream<Path> paths = Files.walk(folder.resolve("cluster/peers"))) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        if (Files.readString(file, ISO_8859_1).contains(text)) {
          return true;
        }
      }
      return false;
    } catch (NoSuchFileException | UncheckedIOException movedMeanwhile) {
      return true;
    }
  }
}
