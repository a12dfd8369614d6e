package org.deskfarm.core.jobs.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskResult;
import org.junit.jupiter.api.Test;

class CountersTest {
  private final Counters counters = new Counters();

  @Test
  void tasksThatAreEachWithinTheLimitAreNotTogether() {
    assertThat(admit(named("a", 600), Set.of()).hasOutput()).isTrue();
    assertThat(admit(named("a", 600), Set.of()).hasOutput()).isTrue();

    TaskResult refused = admit(named("b", 600), Set.of());
    assertThat(refused.getFailure().getBlame()).isEqualTo(Blame.INPUT);
    assertThat(refused.getFailure().getMessage()).contains("1000 counters");
  }

  @Test
  void aNewLeaderCountsTheNamesThatAreLogged() {
    assertThat(admit(named("b", 600), named("a", 600).keySet()).hasFailure()).isTrue();
  }

  @Test
  void longNamesRunOutSooner() {
    assertThat(admit(named("é".repeat(200), 300), Set.of()).hasFailure()).isTrue();
  }

  @Test
  void aKnownNameIsNotLoggedAgain() {
    Map<String, Long> amounts = named("a long name for a rejected claim ", 600);
    Set<String> known = named("a long name for a rejected claim ", 599).keySet();
    TaskResult logged = admit(amounts, known);

    assertThat(logged.getSerializedSize()).isLessThan(600 * 11);
    assertThat(Counters.of(logged.getOutput(), known)).isEqualTo(amounts);
  }

  private TaskResult admit(Map<String, Long> amounts, Set<String> known) {
    AttemptDone.Builder done = AttemptDone.newBuilder();
    done.getResultBuilder().getOutputBuilder().putAllCounters(amounts);
    return counters.admit(done.build(), known).getResult();
  }

  private static Map<String, Long> named(String prefix, int count) {
    Map<String, Long> amounts = new TreeMap<>();
    for (long index = 0; index < count; index++) {
      amounts.put(prefix + index, index - 5);
    }
    return amounts;
  }
}
