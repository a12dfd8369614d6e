package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;

class RefreshedTablesIT extends InOwnFolders {
  @Test
  @KnownBug(
      slug = "waiting_job_fails_when_shipped_output_is_refreshed",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "A job can't start after its wait, or be retried, once an output that it ships has been"
              + " replaced three times.",
      failsWith = "has been purged",
      seconds = 120)
  void aWaitingJobRunsWithTheTableThatItShipped() throws Exception {
    put("in", "claim\n");
    stream("~/rates", "cat");
    String untilGo = "sh -c 'until [ -e %s ]; do sleep 0.1; done; cat'".formatted(local("go"));
    String first = stream("~/first", untilGo, "--detach");
    String second =
        stream("~/second", "cat", "--after", first, "--files", "store:~/rates", "--detach");

    for (int hour = 0; hour < 3; hour++) {
      stream("~/rates", "cat", "--replace");
    }
    file("go", "");

    run("job", "wait", second);
    assertThat(run("cat", "~/second")).contains("claim");
  }

  private String stream(String output, String mapper, String... options) {
    return run("stream", "--input=~/in", "--output", output, "--mapper", mapper, options).strip();
  }
}
