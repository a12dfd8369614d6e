package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** What one user's job can do to another user. */
final class OtherUsersIT extends OnOneFarm {
  @Test
  void aFolderMadeAboveAnothersRunningJobStaysItsMakersAlone() throws Exception {
    farm.ok("user", "add", "ann");
    farm.ok("user", "add", "bob");
    farm.ok("put", write("in", "a\n"), "/in");
    farm.ok("share", "/in", "--with=bob");
    Samples.waitingScript(folder, folder.resolve("go"));
    String job =
        farm.ok(
                "--profile=bob.profile",
                "stream",
                "--input=/in",
                "--output=/claims/bobs",
                "--files=wait.sh",
                "--mapper=sh wait.sh",
                "--detach")
            .out()
            .strip();

    Deskfarm.Result put = farm.run("--profile=ann.profile", "put", "in", "/claims/anns");
    write("go", "");
    Deskfarm.Result end = farm.run("job", "wait", job);

    assertThat(List.of(put.status(), end.status())).contains(0);
    if (put.status() == 0) {
      farm.ok("--profile=ann.profile", "rm", "-r", "/claims");
    }
  }

  @Test
  void aJobsNameCannotSteerTheTerminalThroughTheMetrics() throws Throwable {
    farm.ok("put", write("one", "a\n"), "/one");

    assertDoneOrRefused(
        farm.run(
            "stream",
            "--input=/one",
            "--output=/named",
            "--mapper=sleep 600",
            "--detach",
            "--name=a\033[2J\7\rb"),
        "name",
        () ->
            assertThat(farm.ok("metrics").out())
                .contains("deskfarm_job_seconds{")
                .doesNotContainPattern("[\\x00-\\x09\\x0b-\\x1f]"));
  }

  @Test
  void uninvitingTakesNobodysCredentials() throws Exception {
    farm.ok("user", "add", "dora");

    farm.run("admin", "uninvite", "dora");

    farm.ok("--profile=dora.profile", "ls");
  }

  @Test
  void aWaitOfManyHoursForEveryPcIsRefused() throws Exception {
    assertThat(farm.run("admin", "policy", "owner_idle_seconds=60000").expect(2).err())
        .contains("owner_idle_seconds");
  }
}
