package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class RefreshedTablesIT extends InOwnFolders {
  @Test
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

  @Test
  void aFailedJobCanBeRetriedWithItAndThenTheTrashLetsItGo() throws Exception {
    put("in", "claim\n");
    stream("~/rates", "cat");
    String onceMended = "sh -c '[ -e %s ] && cat'".formatted(local("mended"));
    String job = stream("~/out", onceMended, "--files", "store:~/rates", "--detach");
    assertThatThrownBy(() -> run("job", "wait", job)).isInstanceOf(Refusal.class);

    for (int hour = 0; hour < 3; hour++) {
      stream("~/rates", "cat", "--replace");
    }
    file("mended", "");
    run("job", "retry", job);
    run("job", "wait", job);

    stream("~/rates", "cat", "--replace");
    assertThat(run("trash", "list").lines().filter(line -> line.contains(own + "/rates")))
        .hasSize(2);
  }

  private String stream(String output, String mapper, String... options) {
    return run("stream", "--input=~/in", "--output", output, "--mapper", mapper, options).strip();
  }
}
