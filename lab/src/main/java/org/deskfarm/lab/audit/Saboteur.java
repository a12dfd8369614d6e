package org.deskfarm.lab.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.deskfarm.client.Cluster;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.lab.local.LocalCluster;
import org.deskfarm.lab.local.LocalPeer;

/**
 * Plays faults on a local cluster, in spells. A spell has a few overlapping faults, which are then
 * undone in any order. Any number of peers may be out at once, but a spell costs at most two disks,
 * and the next waits for repair, because beyond that nothing is promised.
 */
final class Saboteur {
  private enum Fault {
    CRASH,
    LEAVE,
    SLEEP,
    CUT,
    WIPE,
    /** The disk goes back to what it held when the peer was stopped in an earlier spell. */
    OLD_DISK,
    /** Every peer is killed. */
    BLACKOUT
  }

  private static final int LONGEST_GAP_MILLIS = 1_200;
  private static final int LONGEST_HOLD_MILLIS = 4_000;

  private final LocalCluster local;
  private final Cluster cluster;
  private final Path backups;
  private final History history;
  private final SplittableRandom random;
  private final Consumer<String> progress;
  private final List<Integer> everyone;

  /** Dealt like cards, so that even a short run has every kind. */
  private final List<Fault> deck = new ArrayList<>();

  private final List<History.Outage> outages = new ArrayList<>();
  private final Set<Integer> stopped = new TreeSet<>();
  private int disksLost;

  Saboteur(
      LocalCluster local,
      Cluster cluster,
      Clerk.Setting setting,
      SplittableRandom random,
      Consumer<String> progress)
      throws IOException {
    this.local = local;
    this.cluster = cluster;
    this.backups = Files.createDirectories(setting.scratch().resolve("backups"));
    this.history = setting.history();
    this.random = random;
    this.progress = progress;
    this.everyone = IntStream.range(0, local.size()).boxed().toList();
  }

  /** Returns with every peer present again. */
  void playSpell() throws IOException, InterruptedException {
    try {
      disrupt(cluster.status());
      restore();
    } finally {
      for (History.Outage outage : outages) {
        history.outages.add(
            new History.Outage(outage.peer(), outage.fault(), outage.start(), history.now()));
      }
      outages.clear();
      stopped.clear();
      disksLost = 0;
    }
  }

  private void disrupt(ClusterStatus status) throws IOException, InterruptedException {
    for (int faults = 1 + random.nextInt(4); faults > 0; faults--) {
      Thread.sleep(random.nextInt(LONGEST_GAP_MILLIS));
      if (deck.isEmpty()) {
        deck.addAll(shuffled(List.of(Fault.values())));
      }
      Fault fault = deck.removeLast();
      for (int peer : fault == Fault.BLACKOUT ? everyone : victims(status)) {
        strike(peer, fault);
      }
    }
    Thread.sleep(random.nextInt(LONGEST_HOLD_MILLIS));
  }

  private void restore() throws IOException, InterruptedException {
    for (int peer : everyone) {
      if (!stopped.contains(peer)) {
        local.peer(peer).verifyRunning();
      } else if (!Files.exists(backup(peer)) || random.nextBoolean()) {
        local.peer(peer).backUp(backup(peer));
      }
    }
    for (int peer : shuffled(outages.stream().map(History.Outage::peer).distinct().toList())) {
      local.peer(peer).wake();
      local.peer(peer).heal();
      local.launch(List.of(peer));
      Thread.sleep(random.nextInt(LONGEST_GAP_MILLIS) / outages.size());
    }
    local.awaitEveryone();
    if (disksLost > 0) {
      Audit.awaitRepair(cluster, "/");
    }
  }

  /** The leader, or up to a majority of the seats, or any one or two peers. */
  private List<Integer> victims(ClusterStatus status) {
    List<Integer> seats = shuffled(status.getSeatsList().stream().map(Integer::valueOf).toList());
    return switch (random.nextInt(3)) {
      case 0 -> List.of(Integer.valueOf(status.getLeader()));
      case 1 -> seats.subList(0, 1 + random.nextInt(seats.size() / 2 + 1));
      default -> shuffled(everyone).subList(0, 1 + random.nextInt(2));
    };
  }

  private void strike(int number, Fault wanted) throws IOException, InterruptedException {
    // Of three seats only one can be spared.
    boolean diskToSpare = disksLost < (everyone.size() < 5 ? 1 : 2);
    Fault fault =
        switch (wanted) {
          case WIPE -> diskToSpare ? wanted : Fault.CRASH;
          case OLD_DISK -> diskToSpare && Files.exists(backup(number)) ? wanted : Fault.CRASH;
          default -> wanted;
        };
    String name = fault.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    progress.accept(
        String.format(Locale.ROOT, "%7.1f s  peer %d: %s", history.now() / 1e9, number, name));
    outages.add(new History.Outage(number, name, history.now(), Long.MAX_VALUE));
    LocalPeer peer = local.peer(number);
    if (!stopped.contains(number)) {
      peer.verifyRunning();
    }
    switch (fault) {
      case CRASH, BLACKOUT -> peer.crash();
      case LEAVE -> peer.leave(Duration.ofSeconds(2));
      case SLEEP -> peer.sleep();
      case CUT -> peer.cut();
      case WIPE -> peer.wipe();
      case OLD_DISK -> peer.restore(backup(number));
    }
    if (fault != Fault.SLEEP && fault != Fault.CUT) {
      stopped.add(number);
    }
    if (fault == Fault.WIPE || fault == Fault.OLD_DISK) {
      disksLost++;
    }
  }

  private Path backup(int peer) {
    return backups.resolve(Integer.toString(peer));
  }

  private <T> List<T> shuffled(List<T> items) {
    List<T> copy = new ArrayList<>(items);
    Collections.shuffle(copy, random);
    return copy;
  }
}
