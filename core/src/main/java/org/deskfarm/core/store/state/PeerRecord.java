package org.deskfarm.core.store.state;

import org.deskfarm.format.wire.Departure;
import org.deskfarm.format.wire.PeerInfo;
import org.jspecify.annotations.Nullable;

/** A PC that has ever joined, as the log knows it. */
public final class PeerRecord {
  /** Its position among the peers, which is how the object table names it. */
  public final int number;

  public PeerInfo info;
  public boolean away;

  /** How it left, until it is back. That is logged at once, and {@link #away} only later. */
  public Departure departure = Departure.NOT_KNOWN;

  /** The date of that. */
  public long leftMillis;

  /** Away for so long that its copies were forgotten. They are found again if it returns. */
  public boolean lost;

  /** The date at which the log last had it as present. */
  public long seenMillis;

  /** About how much its disk can hold, with what it holds already. 0 until that has been logged. */
  public long roomBytes;

  /** The last {@link Sweeps#serial} at which its disk was seen to have nothing that was purged. */
  public long sweptAt;

  long awaySince;
  long knownSince;
  long awayMillis;

  /** Its record of being away while jobs run, which {@link AvailabilityHistory} keeps. */
  double missedUsually = AvailabilityHistory.UNKNOWN;

  double missedToday;

  /** And of being present while most peers are away, as they are in working hours. */
  double presentByDay;

  private @Nullable PlaceKeys placeKeys;

  PeerRecord(int number, PeerInfo info) {
    this.number = number;
    this.info = info;
  }

  public String name() {
    return info.getContact().getName();
  }

  public String floor() {
    return info.getContact().getFloor();
  }

  @SuppressWarnings("ReferenceEquality")
  public PlaceKeys placeKeys() {
    if (placeKeys == null || placeKeys.source() != info) {
      placeKeys = PlaceKeys.of(info);
    }
    return placeKeys;
  }

  /** Whether the log has seen it come, and not go. */
  public boolean present() {
    return !away && !lost && departure == Departure.NOT_KNOWN;
  }

  /** Unlike one that is away, it isn't expected to serve its copies, so they are forgotten. */
  public boolean uncallable() {
    return departure == Departure.TOOK_NO_CALLS;
  }

  /** False once it is being drained. */
  public boolean stays() {
    return !info.getDraining();
  }

  /** Whether it can be given a copy when it is on and has room. A witness can't. */
  public boolean takesCopies() {
    return !lost && takesCopies(info);
  }

  public static boolean takesCopies(PeerInfo info) {
    return !info.getDraining() && !info.getStoresNothing();
  }

  /** The share of its time in the cluster for which it was away. */
  public double absence(long now) {
    return (double) awayMillis / Math.max(1, now - knownSince);
  }

  @Override
  public String toString() {
    return name();
  }
}
