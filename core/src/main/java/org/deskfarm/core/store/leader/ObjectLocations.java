package org.deskfarm.core.store.leader;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.store.placement.DepotBooking;
import org.deskfarm.core.store.repair.TrialCopies;
import org.deskfarm.core.store.state.AvailabilityHistory;
import org.deskfarm.core.store.tags.Confirmations;
import org.deskfarm.format.topology.LinkGauge;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Departure;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Place;

/** What the leader's scheduler asks of, and tells, the leader's side of the store. */
public interface ObjectLocations {
  /**
   * Where readers may find a run. So many of the holders, from the first, are depots. They are
   * {@code partial} if it has others.
   */
  record Sources(List<Contact> holders, int depots, boolean partial) {}

  /** Holders that are present, and whose disks have been reconciled since they came. */
  List<Session> presentHolders(long object);

  /** The names of the other holders that aren't lost. */
  List<String> awayHolders(long object);

  /** The chunks that were put, of which this peer has a copy. */
  LongStream chunksOn(String peer);

  /** The holders of those blocks of the object's parity group that no present peer has. */
  List<String> awayHoldersOfGroup(long object);

  /** Objects out of reach that a client or their group's parity waits for. */
  List<Long> awaitedObjects();

  /** The peers that are away and not lost. */
  List<PeerInfo> awayPeers();

  /** Those that have been away for so long, whether or not they are lost. */
  List<PeerInfo> peersAwayFor(long millis);

  /** What the log has learnt of the office's days. */
  AvailabilityHistory habits();

  /** Logs that PCs wake when they are called. */
  void sawWaking();

  /** How an absent peer last left, also if that was under an earlier leader. */
  Departure departure(String peer);

  /**
   * For how many milliseconds it had been absent when this leader took over. That goes by dates, so
   * it may only shorten a wait.
   */
  long absenceUnderEarlierLeaders(String peer);

  /** Has the log count a holder's absence from now, if it has yet to come to this leader. */
  void awaited(String holder);

  /** Whether a holder is present, or parity can rebuild it from what is. */
  boolean readable(long object);

  /** Through which an output gets its tags before it is committed. */
  Confirmations confirmations();

  /** Recipes are made of what is on the reader's floor, as far as they can be. */
  Locations locate(List<Long> objects, String readerFloor);

  /** Where a job's runs are to be stored. */
  DepotBooking bookDepots(long job);

  /**
   * Unless {@code all} are wanted, only the holders that answer or {@linkplain #isAwaited are
   * awaited}, and of those only the depots if a small run has two.
   */
  Sources sources(long run, boolean all);

  /** Tells of each object that gains or loses a copy in the log, until the result is run. */
  Runnable watchCopies(LongConsumer changed);

  /** Whether parity can give the object from what is on this floor. */
  boolean rebuildableOn(long object, String floor);

  /** Recipes alone, for those of the objects that this floor lacks and can rebuild. */
  Locations recipesOn(List<Long> objects, String floor);

  /**
   * Has a peer rebuild an object that no present peer holds, at full speed, for many readers who
   * wait. Returns whether that is under way. It may be asked again and again.
   */
  boolean restore(long object);

  /**
   * Has repair keep so many copies of a finished task's object on peers that answer. 0 ends that.
   */
  void keepLive(long object, int copies);

  /**
   * Has other peers try to copy a run that its readers can't fetch. It may be asked again and
   * again.
   */
  TrialCopies.Finding tryCopy(long run);

  /** Has its holders try their copies with the key of its file or job, unless that is empty. */
  void doubt(long object, ByteString key);

  /** The part of the peers that has gone in each of the last few seconds. */
  double departureRate();

  /** Where the further copies of an object that this peer is about to write should go; or none. */
  List<Contact> advise(Place wish, Session writer);

  /** Whether the log has the peer as present, and it may only be slow to find this leader. */
  boolean isAwaited(String peer);

  /** Whether this peer's copies count yet. */
  boolean reconciled(Session peer);

  /** Those of the peers that the log has as present. */
  int loggedSlots();

  /** How many PCs are present or away. */
  int members();

  /** The largest memory allowance of a peer that may be given tasks, present or away. */
  long mostTaskMemory();

  JobMemoryLimit jobMemoryLimit();

  QuotaKeeper quotas();

  /** What the smallest seat has left for the {@linkplain Footprint#ofWork work of jobs}. */
  long memoryForJobs();

  /** Puts may not take this much of it. */
  void reserveMemoryForJobs(long bytes);

  /** Why writes are being refused; empty if none has been lately. */
  String writeRefusal();

  /** How many PCs that take copies should be woken for the writes that are being refused. */
  int sleepersWanted();

  /** Whether a write was lately refused for want of room, or most disks stay nearly full. */
  boolean outOfRoom();

  /** Repair's share of each link is a share of this, if it is less than is stated. */
  void linksCarry(LinkGauge gauge);

  /** While a job is shuffling, repair keeps to a smaller share of each link. */
  void shuffling(boolean shuffling);

  /**
   * Whether the peer is on the leader's machine, in an office that is better off if it only leads.
   */
  boolean spared(Session peer);
}
