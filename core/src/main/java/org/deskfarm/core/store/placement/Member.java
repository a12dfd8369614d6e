package org.deskfarm.core.store.placement;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.store.state.ObjectPurpose;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.StoreOrder;
import org.deskfarm.format.wire.TagOrder;

/** A peer that has a session and is in the catalogue, as the leader's side of the store sees it. */
public final class Member {
  /** Each of these is spread evenly by itself; chunks above all, since maps run where they are. */
  public enum Load {
    CHUNKS,
    MAP_OUTPUT,
    PARITY;

    public static Load of(ObjectPurpose kind) {
      return switch (kind) {
        case UNCOMMITTED, PUT, OUTPUT, CODE -> CHUNKS;
        case MAP_OUTPUT -> MAP_OUTPUT;
        case PARITY -> PARITY;
      };
    }
  }

  /** One failure may be the source's fault, or chance. */
  private static final int FAILURES_EXCUSED = 1;

  private static final long LONGEST_REST_MILLIS = 30_000;

  public final Session session;
  public final PeerRecord peer;

  /** It shares the leader's machine with other peers, whose traffic together could starve that. */
  public boolean onLeadersMachine;

  /** Whether the catalogue has been checked against its disk, so that its copies count. */
  public boolean reconciled;

  /** Its session has ended. */
  public boolean left;

  /** What its last inventory had beyond the catalogue, and may not be garbage. */
  public final LongList strays = new LongArrayList();

  /** The last {@code Sweeps.serial} at which its disk had nothing that may have been purged. */
  public long sweptAt;

  /** The objects of which it has a tag that only a lost history could judge, as last listed. */
  public final LongList unnamedTags = new LongArrayList();

  /** Whether a sweep has accounted for all its tags. Until then that list says nothing. */
  public boolean tagsAccountedFor;

  /** Its floor and switch, as of then. */
  List<String> switchName = List.of();

  /** How much it has been given to store, in objects weighted by how little room it has. */
  private double chunksGiven;

  private double runsGiven;
  private double parityGiven;

  /** How many copies it has been ordered to acquire, and has not yet answered for. */
  public int acquiring;

  /** The runs that it is to renew besides, as a depot; and those that depots are to get from it. */
  public long renewingBytes;

  public long sendingBytes;

  /** Until then, its disk is booked for reading copies through before others are trimmed. */
  public long verifyingUntil = Long.MIN_VALUE;

  /** How many of its objects are being evicted, and when that last began. */
  public int evicting;

  public long evictedAt = Long.MIN_VALUE;
  public long reportsSinceEviction;

  /** When it last came under suspicion, or out of it. */
  long suspicionChangedAt;

  private int failures;
  private long restsUntil = Long.MIN_VALUE;

  public Member(Session session, PeerRecord peer) {
    this.session = session;
    this.peer = peer;
  }

  public String name() {
    return session.name();
  }

  public String floor() {
    return session.floor();
  }

  /** False for a witness. */
  public boolean stores() {
    return !session.info().getStoresNothing();
  }

  public Contact contact() {
    return session.info().getContact();
  }

  /** Transfers that fail together count once. Each further failure doubles its rest. */
  public void failedToAcquire(long now) {
    if (now >= restsUntil) {
      failures++;
      restsUntil = now + (long) Math.min(Math.scalb(1_000.0, failures), LONGEST_REST_MILLIS);
    }
  }

  public void acquired() {
    failures = 0;
    restsUntil = Long.MIN_VALUE;
  }

  /** Whether it has heartbeats but takes no data, as behind a firewall or with a failing disk. */
  boolean failing() {
    return failures > FAILURES_EXCUSED;
  }

  /** Whether it is failing, and it is too soon to try it again. */
  boolean resting(long now) {
    return failing() && now < restsUntil;
  }

  /** Whether a transfer to or from it is likely to fail. */
  public boolean doubtful(long now) {
    return session.quiet(now) || resting(now);
  }

  public long freeBytes() {
    return session.disk().getFreeBytes();
  }

  double given(Load load) {
    return switch (load) {
      case CHUNKS -> chunksGiven;
      case MAP_OUTPUT -> runsGiven;
      case PARITY -> parityGiven;
    };
  }

  void setGiven(Load load, double amount) {
    switch (load) {
      case CHUNKS -> chunksGiven = amount;
      case MAP_OUTPUT -> runsGiven = amount;
      case PARITY -> parityGiven = amount;
    }
  }

  public void order(TagOrder.Builder order) {
    session.order(StoreOrder.newBuilder().setTags(order).build());
  }
}
