package org.deskfarm.core.jobs.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import org.deskfarm.format.wire.SubmitJob;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StateNamesTest {
  @Test
  void whateverBearsOnAMapsRunsMakesAnotherState() {
    assertThat(after(job -> job.getShippedBuilder(0).setDigest("other"))).contains("code");
    assertThat(after(job -> job.getShippedBuilder(0).setName("other"))).contains("code");
    assertThat(after(job -> job.getProgramBuilder().getJavaBuilder().setClassName("Other")))
        .contains("code");
    assertThat(after(job -> job.getProgramBuilder().putParameters("rate", "2")))
        .contains("parameters");
    assertThat(after(job -> job.getProgramBuilder().clearReduceParameters()))
        .contains("parameters");
    assertThat(after(job -> job.getProgramBuilder().getTextBuilder().setSkipRows(1)))
        .contains("reading");
    assertThat(after(job -> job.setReducers(4))).contains("reducers");
    assertThat(after(job -> job.setIndependentKeys(true))).contains("splitting");
    assertThat(after(job -> job.setWholeFileBytes(1))).contains("splitting");
    assertThat(after(job -> job.setLargestSplitBytes(1))).contains("splitting");
  }

  @Test
  void anotherUsersJobMakesAnotherState() {
    SubmitJob job = job().build();
    assertThat(
            StateNames.difference(
                StateNames.of(job, "ann", "0.5.0"), StateNames.of(job, "bob", "0.5.0")))
        .contains("ann");
  }

  @Test
  void whatMapsCannotSeeLeavesTheStateGood() {
    assertThat(after(job -> job.getProgramBuilder().putParameters("date", "later"))).isNull();
    assertThat(after(job -> job.getProgramBuilder().setMemoryBytes(1).setTimeoutMillis(1)))
        .isNull();
    assertThat(after(job -> job.getShippedBuilder(0).setPath("/elsewhere"))).isNull();
  }

  private static @Nullable String after(Consumer<SubmitJob.Builder> change) {
    SubmitJob.Builder changed = job();
    change.accept(changed);
    return StateNames.difference(
        StateNames.of(job().build(), "ann", "0.5.0"),
        StateNames.of(changed.build(), "ann", "0.5.0"));
  }

  private static SubmitJob.Builder job() {
    var job = SubmitJob.newBuilder().setReducers(3);
    job.addShippedBuilder().setName("job.jar").setDigest("first").setPath("/.code/job.jar");
    job.getProgramBuilder()
        .putParameters("rate", "1")
        .putParameters("date", "today")
        .addReduceParameters("date")
        .getJavaBuilder()
        .setClassName("Job");
    return job;
  }
}
