package org.deskfarm.core.store.leader;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.deskfarm.core.store.placement.Recorder;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.core.store.state.Peers;
import org.deskfarm.format.wire.Departure;
import org.deskfarm.format.wire.PeersLeft;
import org.deskfarm.format.wire.StoreRecord;

/** Logs how peers leave, one record for all of a tick's departures. */
final class DepartureLog {
  private final Peers peers;
  private final long takeoverDate;
  private final Recorder recorder;
  private final Consumer<String> logged;

  /** What this leader has seen, which is ahead of the log. */
  private final Map<String, Departure> seen = new HashMap<>();

  private final Map<String, Departure> unlogged = new LinkedHashMap<>();

  /** {@code logged} hears of each peer whose record has been applied. It may be back by then. */
  DepartureLog(Catalogue catalogue, Recorder recorder, Consumer<String> logged) {
    peers = catalogue.peers;
    takeoverDate = catalogue.clock.date;
    this.recorder = recorder;
    this.logged = logged;
  }

  void left(String peer, Departure departure) {
    if (departure != Departure.NOT_KNOWN) {
      seen.put(peer, departure);
      unlogged.put(peer, departure);
    }
  }

  /** What is known of how it left stands, unless it turns out to take no calls. */
  void stayedAway(String peer, Departure how) {
    if (how == Departure.TOOK_NO_CALLS || of(peer) == Departure.NOT_KNOWN) {
      left(peer, how);
    }
  }

  void returned(String peer) {
    seen.remove(peer);
    unlogged.remove(peer);
  }

  Departure of(String name) {
    PeerRecord peer = peers.named(name);
    return seen.getOrDefault(name, peer == null ? Departure.NOT_KNOWN : peer.departure);
  }

  long absenceUnderEarlierLeaders(String name) {
    PeerRecord peer = peers.named(name);
    return peer == null || peer.departure == Departure.NOT_KNOWN
        ? 0
        : Math.max(0, takeoverDate - peer.leftMillis);
  }

  void flush() {
    if (!unlogged.isEmpty()) {
      var left = PeersLeft.newBuilder();
      unlogged.forEach((name, how) -> left.addPeersBuilder().setName(name).setDeparture(how));
      List<String> names = List.copyOf(unlogged.keySet());
      unlogged.clear();
      recorder.append(StoreRecord.newBuilder().setLeft(left), () -> names.forEach(logged));
    }
  }
}
