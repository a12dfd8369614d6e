package org.deskfarm.lab.local;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.net.Profile;

/** Waits for a local cluster's peers, and says what is missing if they never come. */
final class Readiness {
  /** Throws if there is no point in waiting for a peer. */
  interface Check {
    void verify(int peer) throws IOException;
  }

  private static final Duration ROUND = Duration.ofMillis(50);

  /** A peer that runs but finds no leader in this time is waiting for a quorum. */
  private static final Duration LEADER_TIME = Duration.ofSeconds(5);

  private final ClusterFolders layout;
  private final Check check;
  private final Provisioner provisioner;
  private final Plan plan;
  private final long start = System.nanoTime();

  Readiness(ClusterFolders layout, Check check) throws IOException {
    this.layout = layout;
    this.check = check;
    this.provisioner = new Provisioner(layout);
    this.plan = provisioner.plan();
  }

  void awaitEveryone() throws IOException, InterruptedException {
    List<Integer> awaited = new ArrayList<>(IntStream.range(0, plan.peers()).boxed().toList());
    boolean founded = plan.founded();
    try (StartupProbe probe = newProbe()) {
      while (!absent(probe, awaited).isEmpty() || probe.seats() < seatsFor(awaited.size())) {
        if (isLate()) {
          throw new Unreachable(whatIsMissing(probe, awaited));
        }
        try {
          nextRound(probe, awaited);
        } catch (LocalPeer.Revoked revoked) {
          awaited.remove(Integer.valueOf(revoked.number));
        }
        if (!founded && probe.hasLeader()) {
          provisioner.markFounded();
          founded = true;
        }
      }
    }
  }

  /** Waits for one peer to answer, and returns whether it also became present. */
  boolean await(int number) throws IOException, InterruptedException {
    Contact peer = plan.addresses().get(number);
    try (StartupProbe probe = newProbe()) {
      while (!probe.hasAnswered(peer)) {
        if (isLate()) {
          throw new Unreachable("peer " + number + " does not answer");
        }
        nextRound(probe, List.of(number));
      }
      Duration limit = elapsed().plus(LEADER_TIME);
      while (!probe.isPresent(peer) && elapsed().compareTo(limit) < 0) {
        nextRound(probe, List.of(number));
      }
      return probe.isPresent(peer);
    }
  }

  private StartupProbe newProbe() throws IOException {
    return new StartupProbe(Profile.read(layout.profile()).credentials());
  }

  private static int seatsFor(int peers) {
    return peers < 3 ? 1 : peers < 5 ? 3 : peers < 9 ? 5 : 7;
  }

  private List<String> absent(StartupProbe probe, List<Integer> awaited) {
    return awaited.stream()
        .map(plan::contact)
        .filter(peer -> !probe.isPresent(peer))
        .map(Contact::getName)
        .toList();
  }

  private void nextRound(StartupProbe probe, List<Integer> awaited)
      throws IOException, InterruptedException {
    for (int number : awaited) {
      check.verify(number);
    }
    probe.ask(awaited.stream().map(plan::contact).toList());
    Thread.sleep(ROUND);
  }

  /** Many JVMs starting on few cores take their time. */
  private boolean isLate() {
    return elapsed().toSeconds() > 60 + 2L * plan.peers();
  }

  private Duration elapsed() {
    return Duration.ofNanos(System.nanoTime() - start);
  }

  private String whatIsMissing(StartupProbe probe, List<Integer> awaited) {
    if (!probe.hasLeader()) {
      return "the peers found no leader; were most of the seats' disks deleted?";
    }
    List<String> absent = absent(probe, awaited);
    return absent.isEmpty()
        ? "only " + probe.seats() + " of " + seatsFor(awaited.size()) + " seats were filled"
        : "these peers never joined: " + String.join(", ", absent);
  }
}
