package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.UNAVAILABLE;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.Copy;
import org.deskfarm.format.wire.Departure;
import org.deskfarm.format.wire.PeerFact;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.PeerRoom;
import org.deskfarm.format.wire.PeersLeft;
import org.deskfarm.format.wire.StoreFact;
import org.deskfarm.format.wire.TimePassed;
import org.jspecify.annotations.Nullable;

/** Every peer that has joined, and which of them are away or lost. */
public final class Peers {
  /** Longer than a weekend, since almost every departure ends with the disk coming back. */
  public static final long LOST_AFTER_MILLIS = Duration.ofDays(3).toMillis();

  /** The object table names a peer in 16 bits. */
  static final int LIMIT = Character.MAX_VALUE;

  private final StoreClock clock;
  private final List<PeerRecord> byNumber = new ArrayList<>();
  private final Map<String, PeerRecord> byName = new HashMap<>();
  private int members;
  private int seatable;

  Peers(StoreClock clock) {
    this.clock = clock;
  }

  public List<PeerRecord> all() {
    return Collections.unmodifiableList(byNumber);
  }

  PeerRecord numbered(int number) {
    return byNumber.get(number);
  }

  public @Nullable PeerRecord named(String name) {
    return byName.get(name);
  }

  /**
   * The peer that has this copy, unless that disk is unknown, replaced or lost, or nobody can call
   * it.
   */
  public @Nullable PeerRecord holding(Copy copy) {
    PeerRecord peer = byName.get(copy.getPeer());
    return peer != null && !peer.lost && !peer.uncallable() && peer.info.getDisk() == copy.getDisk()
        ? peer
        : null;
  }

  /** How many peers are present or away. */
  public int members() {
    return members;
  }

  /** How many members may hold a seat. */
  public int seatable() {
    return seatable;
  }

  void join(PeerInfo info) {
    PeerRecord peer = byName.get(info.getContact().getName());
    if (peer != null) {
      count(peer, -1);
    } else if (byNumber.size() < LIMIT) {
      peer = enter(info);
      peer.knownSince = clock.elapsed;
    } else {
      throw new Refused(UNAVAILABLE, "a cluster can't have more than " + LIMIT + " peer names");
    }
    peer.info = info;
    peer.away = false;
    peer.departure = Departure.NOT_KNOWN;
    peer.lost = false;
    peer.sweptAt = peer.sweptAt == Sweeps.NEVER_AWAITED ? 0 : peer.sweptAt;
    see(peer);
    count(peer, 1);
  }

  /** Returns those of them that can't be called. */
  List<PeerRecord> left(PeersLeft left) {
    var gone = new ArrayList<PeerRecord>();
    for (PeersLeft.Peer each : left.getPeersList()) {
      PeerRecord peer = byName.get(each.getName());
      if (peer != null) {
        peer.departure = each.getDeparture();
        peer.leftMillis = clock.date;
        gone.add(peer);
      }
    }
    return gone.stream().filter(PeerRecord::uncallable).toList();
  }

  public boolean hasBeenAwayFor(PeerRecord peer, long millis) {
    return peer.away && clock.elapsed - peer.awaySince >= millis;
  }

  /** Returns the peers that have now become lost. */
  List<PeerRecord> timePassed(TimePassed passed) {
    var lost = new ArrayList<PeerRecord>();
    for (PeerRecord peer : byNumber) {
      if (peer.away) {
        peer.awayMillis += passed.getMillis();
        if (!peer.lost && hasBeenAwayFor(peer, LOST_AFTER_MILLIS)) {
          lose(peer);
          lost.add(peer);
        }
      }
    }
    for (String name : passed.getAwayList()) {
      PeerRecord peer = byName.get(name);
      if (peer != null && !peer.away) {
        peer.away = true;
        peer.awaySince = clock.elapsed;
      }
    }
    for (PeerRoom room : passed.getRoomsList()) {
      PeerRecord peer = byName.get(room.getName());
      if (peer != null) {
        peer.roomBytes = room.getBytes();
      }
    }
    byNumber.forEach(this::see);
    return lost;
  }

  void lose(PeerRecord peer) {
    count(peer, -1);
    peer.lost = true;
  }

  void save(Snapshot.Writer out) {
    for (PeerRecord peer : byNumber) {
      var fact =
          PeerFact.newBuilder()
              .setInfo(peer.info)
              .setAway(peer.away)
              .setDeparture(peer.departure)
              .setLeftMillis(peer.leftMillis)
              .setLost(peer.lost)
              .setAwaySince(peer.awaySince)
              .setSeenMillis(peer.seenMillis)
              .setRoomBytes(peer.roomBytes)
              .setSweptAt(peer.sweptAt)
              .setKnownSince(peer.knownSince)
              .setAwayMillis(peer.awayMillis)
              .setMissedUsually(peer.missedUsually)
              .setMissedToday(peer.missedToday)
              .setPresentByDay(peer.presentByDay);
      out.add(StoreFact.newBuilder().setPeer(fact));
    }
  }

  void load(Snapshot.Reader in) {
    while (in.at(StoreFact.KindCase.PEER)) {
      PeerFact fact = in.next().getPeer();
      PeerRecord peer = enter(fact.getInfo());
      peer.away = fact.getAway();
      peer.departure = fact.getDeparture();
      peer.leftMillis = fact.getLeftMillis();
      peer.lost = fact.getLost();
      peer.awaySince = fact.getAwaySince();
      peer.seenMillis = fact.getSeenMillis();
      peer.roomBytes = fact.getRoomBytes();
      peer.sweptAt = fact.getSweptAt();
      peer.knownSince = fact.getKnownSince();
      peer.awayMillis = fact.getAwayMillis();
      peer.missedUsually = fact.getMissedUsually();
      peer.missedToday = fact.getMissedToday();
      peer.presentByDay = fact.getPresentByDay();
      count(peer, 1);
    }
  }

  private void see(PeerRecord peer) {
    if (!peer.away) {
      peer.seenMillis = clock.date;
    }
  }

  private PeerRecord enter(PeerInfo info) {
    var peer = new PeerRecord(byNumber.size(), info);
    byNumber.add(peer);
    byName.put(peer.name(), peer);
    return peer;
  }

  private void count(PeerRecord peer, int change) {
    if (!peer.lost) {
      members += change;
      seatable += peer.info.getMayHoldSeat() ? change : 0;
    }
  }
}
