package org.deskfarm.net;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.wire.TrunkAllowance;
import org.deskfarm.format.wire.TrunkUse;

/** A process's pacers: for its own floor's link, and for each other that the leader names. */
public final class TrunkPacers {
  private final TrunkPacer ofOwnFloor = new TrunkPacer();

  /** By the path of a site or a floor. Replaced, and never changed. */
  private volatile Map<String, TrunkPacer> ofPlaces = Map.of();

  /** Empty for a client, whose streams aren't paced. */
  volatile String floor = "";

  public synchronized void limit(List<TrunkAllowance> allowances) {
    Map<String, TrunkPacer> named = new HashMap<>();
    for (TrunkAllowance allowance : allowances) {
      TrunkPacer pacer = ofOwnFloor;
      if (allowance.hasPlace()) {
        pacer = Objects.requireNonNullElseGet(ofPlaces.get(allowance.getPlace()), TrunkPacer::new);
        named.put(allowance.getPlace(), pacer);
      }
      pacer.limit(allowance.getBytesPerSecond());
    }
    ofPlaces = named;
  }

  /** Since the last call: of its own floor's link, and then of each other that was used. */
  public List<TrunkUse> takeUses() {
    List<TrunkUse> uses = new ArrayList<>(List.of(ofOwnFloor.takeUse()));
    ofPlaces.forEach(
        (place, pacer) -> {
          TrunkUse use = pacer.takeUse();
          if (use.getMillis() > 0 || use.getControlBytes() > 0) {
            uses.add(use.toBuilder().setPlace(place).build());
          }
        });
    return uses;
  }

  /** Those of the links that a stream to a process on this floor crosses. */
  List<TrunkPacer> towards(String other) {
    if (floor.isEmpty() || other.isEmpty() || other.equals(floor)) {
      return List.of();
    }
    List<TrunkPacer> crossed = new ArrayList<>();
    ofPlaces.forEach(
        (place, pacer) -> {
          if (Floors.separates(place, floor, other)) {
            crossed.add(pacer);
          }
        });
    crossed.add(ofOwnFloor);
    return crossed;
  }

  void sentControl(String other, long bytes) {
    towards(other).forEach(pacer -> pacer.sentControl(bytes));
  }

  /** A round trip across a named link may have queued there, so it says nothing of the others. */
  void roundTrip(String other, int millis) {
    List<TrunkPacer> crossed = towards(other);
    if (crossed.size() > 1) {
      crossed.subList(0, crossed.size() - 1).forEach(pacer -> pacer.roundTrip(true, millis));
    } else {
      ofOwnFloor.roundTrip(!crossed.isEmpty(), millis);
      ofPlaces.values().forEach(pacer -> pacer.roundTrip(false, millis));
    }
  }
}
