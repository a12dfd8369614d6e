package org.deskfarm.core.transfer;

import static java.util.stream.Collectors.partitioningBy;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.deskfarm.core.env.Timing;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Contact;

/** What one process's transfers have learned of other peers, and so whom they prefer. */
public final class PeerChooser {
  private final RandomGenerator random;
  private final Predicate<Contact> connected;
  private final Grace grace;
  private volatile Consumer<String> complaints = _ -> {};
  private volatile String floor;
  private volatile double leniency = 1;
  final Suspects suspects;
  public final Shelves shelves;
  final RecentChains chains;
  public final KeptLists lists = new KeptLists();
  private long salt;

  /**
   * For one process, with its clock and dice.
   *
   * @param floor where the process sits, or "" if that isn't known
   * @param connected whether a stream to a peer would need no handshake
   */
  public PeerChooser(
      String floor, LongSupplier millis, RandomGenerator random, Predicate<Contact> connected) {
    this.floor = floor;
    this.random = random;
    this.connected = connected;
    suspects = new Suspects(millis);
    shelves = new Shelves(millis, suspects);
    chains = new RecentChains(millis, suspects);
    grace = new Grace(millis);
  }

  /** The job is over. */
  public void forget(long job) {
    shelves.forget(job);
    lists.forget(job);
  }

  public String floor() {
    return floor;
  }

  /** A client learns its site from the leader. */
  void seemsToBeIn(String site) {
    if (floor.isEmpty()) {
      floor = site;
    }
  }

  public Grace grace() {
    return grace;
  }

  public void officeHas(int peers) {
    leniency = Timing.leniency(peers);
    grace.leniency(leniency);
  }

  /** How many times the usual silence a stream bears in an office of this size. */
  public double leniency() {
    return leniency;
  }

  /** Names who hears of each peer that a transfer from here finds silent, broken or too slow. */
  public void complainTo(Consumer<String> complaints) {
    this.complaints = complaints;
  }

  /** Others are preferred to this peer for a while. */
  public void suspect(String peer) {
    suspects.add(peer);
  }

  /** The same for a peer that this process itself has seen fail, which the leader is told. */
  public void complainOf(String peer) {
    suspects.add(peer);
    complaints.accept(peer);
  }

  public boolean isSuspect(String peer) {
    return suspects.contains(peer);
  }

  /** The order in which to try the sources of a copy. */
  public List<Contact> suspectsLast(List<Contact> sources) {
    Map<Boolean, List<Contact>> suspected =
        sources.stream().collect(partitioningBy(source -> suspects.contains(source.getName())));
    return Stream.of(false, true).map(suspected::get).flatMap(List::stream).toList();
  }

  /**
   * How much silence a stream bears if it has somewhere else to go. A peer that is only busy may be
   * silent this long too, so giving up on it is never final.
   *
   * @param learnedMillis how soon the transport has found that silence may be taken for sleep
   */
  public long hastyPatienceMillis(String peer, long learnedMillis) {
    double times = suspects.remembers(peer) ? 1 : leniency;
    return Math.max((long) (learnedMillis * times), grace.millis());
  }

  /** A random number for the peer, which this process always draws alike. */
  synchronized long lot(Contact peer) {
    if (salt == 0) {
      salt = random.nextLong();
    }
    return ObjectIds.hash(salt + peer.getName().hashCode());
  }

  /** Whom to read each object from, given its holders. */
  Map<Contact, List<Long>> cover(Map<Long, List<Contact>> holders) {
    return Cover.of(holders, floor, connected, random);
  }
}
