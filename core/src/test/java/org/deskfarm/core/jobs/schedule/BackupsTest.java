package org.deskfarm.core.jobs.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.OnAJobLog;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.format.wire.Stage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BackupsTest extends OnAJobLog {
  @ParameterizedTest
  @EnumSource(names = {"FETCHING", "COMPUTING", "STORING"})
  void onlyTheFirstFailedBackupOfAnAttemptIsExcused(Stage stage) {
    put(ANN, "/in", 1);
    LoggedJob job = jobs.running(submit(ANN, job("/in", "/out")));
    var backups = new Backups(job, null, null, null, null, null);
    Attempt first = attempt(1);
    first.stage = stage;

    assertThat(backups.failed(attempt(2), List.of(first))).isTrue();
    assertThat(backups.failed(attempt(3), List.of(first))).isFalse();
  }

  private static Attempt attempt(long id) {
    return new Attempt(id, 1, 0, Tasks.reduce(0), null, 0, 0);
  }
}
