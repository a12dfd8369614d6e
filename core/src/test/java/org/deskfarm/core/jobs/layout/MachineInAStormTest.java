package org.deskfarm.core.jobs.layout;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.OnAJobLog;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.roster.Sessions;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.core.store.leader.ObjectLocations;
import org.junit.jupiter.api.Test;

/** Which of a machine's peers work on its two cores, and on what. */
class MachineInAStormTest extends OnAJobLog {
  private final Map<Long, List<Session>> holders = new HashMap<>();
  private final FakeOffice office = new FakeOffice(0, 1);
  private final SchedulerContext context =
      new SchedulerContext(office.loop, office.term.sessionManager, locations(), office.term);
  private final Session first = join("first", 1);
  private final Session second = join("second", 1);
  private final Session third = join("third", 1);
  private boolean storm;

  @Test
  void theSplitsWithFewestHoldersLeftComeFirstWhicheverPeerHasThem() {
    Session far = join("far", 2);
    put(ANN, "/in", 3);
    LoggedJob job = jobs.running(submit(ANN, job("/in", "/out").setMaps(3)));
    holders.put(job.splits.object(0), List.of(first, far, join("further", 3)));
    holders.put(job.splits.object(1), List.of(second, far));
    holders.put(job.splits.object(2), List.of(third));

    assertThat(offeredToTheFirst(job)).containsExactly(2, 1, 0);
  }

  @Test
  void aPeerThatComesInMidJobIsOfferedAllThatItHoldsOfALargeInputAtOnce() {
    put(ANN, "/in", 260_000);
    LoggedJob job = jobs.running(submit(ANN, job("/in", "/out").setMaps(1)));
    var index = new SplitIndex(job, context);
    var backlog = new Backlog(job);
    while (!index.complete()) {
      index.survey(backlog, 1_000_000);
    }
    Session late = join("late", 2);
    int[] splits = IntStream.range(0, 26).map(i -> i * 10_000).toArray();
    Arrays.stream(splits).forEach(split -> holders.put(job.splits.object(split), List.of(late)));

    index.joined(late);
    index.survey(backlog, 15_000);

    assertThat(index.near(context.worker(late), backlog)).containsExactly(splits);
  }

  @Test
  void aColdPeerWaitsUntilTheStormIsOver() {
    loseOneOfTwoWarmPeers();
    assertThat(isCalledUp(third)).isFalse();

    storm = false;
    assertThat(isCalledUp(third)).isTrue();
  }

  @Test
  void orUntilNoWarmOneIsLeft() {
    loseOneOfTwoWarmPeers();
    context.leave(second);

    assertThat(isCalledUp(third)).isTrue();
  }

  private int[] offeredToTheFirst(LoggedJob job) {
    var index = new SplitIndex(job, context);
    var backlog = new Backlog(job);
    index.survey(backlog, 100);
    return index.near(context.worker(first), backlog);
  }

  private void loseOneOfTwoWarmPeers() {
    join("fourth", 1);
    join("fifth", 1);
    context.worker(first).warmSince(0);
    context.worker(second).warmSince(0);
    storm = true;
    context.leave(first);
  }

  private boolean isCalledUp(Session peer) {
    context.sharing.review(true, context.now());
    return context.worker(peer).onDuty();
  }

  private Session join(String name, int machine) {
    Session peer = Sessions.onMachine(name, machine, context.sessionManager, context.now());
    context.join(peer);
    return peer;
  }

  private ObjectLocations locations() {
    InvocationHandler answers =
        (_, method, arguments) ->
            switch (method.getName()) {
              case "presentHolders" -> holders.getOrDefault((Long) arguments[0], List.of(first));
              case "chunksOn" -> holders.keySet().stream().mapToLong(Long::longValue);
              case "departureRate" -> storm ? 0.3 : 0.0;
              case "reconciled" -> true;
              case "spared" -> false;
              default -> throw new UnsupportedOperationException(method.getName());
            };
    return (ObjectLocations)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {ObjectLocations.class}, answers);
  }
}
