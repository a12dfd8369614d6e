package org.deskfarm.lab.local;

import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import org.deskfarm.lab.local.Trace.Step;

/**
 * Plays a trace on a local cluster. Each peer has a thread of its own, so that one's notice or wipe
 * never delays another's event. An event that finds nothing to do, such as the crash of a stopped
 * peer, is no error.
 */
public final class Churn {
  private static final Duration NOTICE = Duration.ofSeconds(2);

  private final LocalCluster cluster;
  private final long start = System.nanoTime();

  private Churn(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /** Checks the whole file, then plays it from now. Returns after its last event. */
  public static void play(LocalCluster cluster, Path trace)
      throws IOException, InterruptedException {
    play(cluster, Trace.read(trace, cluster.floors()));
  }

  public static void play(LocalCluster cluster, Trace trace)
      throws IOException, InterruptedException {
    var byPeer = trace.steps().stream().collect(groupingBy(Step::peer)).values();
    Together.forEach(byPeer, new Churn(cluster)::playOnePeer);
  }

  private void playOnePeer(List<Step> steps) throws IOException, InterruptedException {
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      Thread.sleep(until(step));
      cluster.report(
          String.format(
              Locale.ROOT,
              "%7.1f s  peer %d: %s",
              step.at().toMillis() / 1e3,
              step.peer(),
              step.event()));
      // A peer's next event cuts its notice short.
      Duration notice =
          index + 1 < steps.size()
              ? Collections.min(List.of(NOTICE, until(steps.get(index + 1))))
              : NOTICE;
      apply(step, notice);
    }
  }

  private void apply(Step step, Duration notice) throws IOException, InterruptedException {
    LocalPeer peer = cluster.peer(step.peer());
    switch (step.event()) {
      case LEAVE -> peer.leave(notice);
      case CRASH -> peer.crash();
      case WIPE -> peer.wipe();
      case JOIN -> cluster.launch(List.of(step.peer()));
      case SLEEP -> peer.sleep();
      case WAKE -> peer.wake();
      case CUT -> peer.cut();
      case ISOLATE -> peer.isolateWith(step.side());
      case HEAL -> peer.heal();
    }
  }

  private Duration until(Step step) {
    return step.at().minusNanos(System.nanoTime() - start);
  }
}
