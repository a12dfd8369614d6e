package org.deskfarm.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TextOptions;
import org.junit.jupiter.api.Test;

class LevelNeededTest {
  @Test
  void aSubmitNeedsLevelTwoOnlyForOptionsThatAnOlderPcWouldIgnore() throws Exception {
    assertThat(levelOf(TextOptions.newBuilder().addDateColumns("loss"))).isEqualTo(2);
    assertThat(levelOf(TextOptions.newBuilder().addNumberColumns("paid"))).isEqualTo(2);
    assertThat(levelOf(TextOptions.newBuilder().addSkipPrefixes("#").addAllowed("totals")))
        .isZero();
  }

  private static int levelOf(TextOptions.Builder options) throws Exception {
    List<Integer> levels = new ArrayList<>();
    var jobs =
        new Jobs(
            request -> {
              levels.add(request.getFeatureLevel());
              return Reply.getDefaultInstance();
            },
            null,
            "ann");
    var job = SubmitJob.newBuilder();
    job.getProgramBuilder().setText(options);
    jobs.submit(job.build());
    return levels.getLast();
  }
}
