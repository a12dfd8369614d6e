package org.deskfarm.core.seats;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.roster.Timing;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Seating;

/** Whom to ask for the leader, and how often, for as long as the {@link Directory} has none. */
final class Search {
  private static final long FIRST_GAP_MILLIS = 100;
  private static final long LONGEST_GAP_MILLIS = 1_000;
  private static final int STRANGERS_PER_ROUND = 8;

  /** For this long, a peer in a crowd asks nobody but seats, and keeps to one that answers. */
  private static final long RESTRAINT_MILLIS = 5_000;

  /** The local network is asked after this long, and then at doubling gaps. */
  private static final long FIRST_DISCOVERY_MILLIS = 3_000;

  private static final long LONGEST_DISCOVERY_GAP_MILLIS = 60_000;

  private final Loop loop;
  private final Directory directory;
  private boolean searching;
  private long gap;
  private long begunAt;
  private long discoverAt;
  private boolean seatAnswered;

  /** Which seat a peer in a crowd asks, for as long as it answers. */
  private int favourite;

  Search(Loop loop, Directory directory) {
    this.loop = loop;
    this.directory = directory;
  }

  void begin() {
    if (!searching) {
      searching = true;
      gap = FIRST_GAP_MILLIS;
      begunAt = loop.now();
      discoverAt = begunAt + FIRST_DISCOVERY_MILLIS + Timing.arrivalMillis(directory.size()) * 2;
      // A crowd shares its questions among the seats, so it needs less time than for one leader.
      loop.after(Timing.turnMillis(directory.size(), loop.random()) / 4, this::round);
    }
  }

  void seatAnswered() {
    seatAnswered = true;
  }

  /**
   * Asks many at once and waits for none, so a frozen peer holds nothing up.
   *
   * @param widely whether to ask others besides the seats
   */
  void askAround(boolean widely) {
    Seating seating = directory.published();
    AddressBook addresses = directory.addresses();
    Set<Contact> asked = new LinkedHashSet<>();
    seating.getSeatsList().forEach(seat -> asked.add(addresses.current(seat)));
    if (asked.isEmpty() || widely) {
      seating.getStandbysList().forEach(standby -> asked.add(addresses.current(standby)));
      asked.addAll(addresses.next(STRANGERS_PER_ROUND));
    }
    asked.forEach(directory::ask);
  }

  private void round() {
    searching = !directory.hasLeader();
    if (searching && loop.now() >= discoverAt) {
      discoverAt = loop.now() + Math.min(loop.now() - begunAt, LONGEST_DISCOVERY_GAP_MILLIS);
      directory.discover();
    }
    if (searching && directory.size() >= Timing.CROWD) {
      askSparingly();
      long pause = Timing.arrivalMillis(directory.size()) / 2;
      loop.after(Math.clamp(pause, Directory.DOUBT_MILLIS, LONGEST_GAP_MILLIS), this::round);
    } else if (searching) {
      // Seats nearly always know, and a first connection to anyone else costs a handshake.
      askAround(gap > 2 * FIRST_GAP_MILLIS);
      loop.after(gap, this::round);
      gap = Math.min(LONGEST_GAP_MILLIS, gap * 3 / 2);
    }
  }

  /** If thousands asked every seat, the handshakes would keep the seats from hearing each other. */
  private void askSparingly() {
    Seating seating = directory.published();
    AddressBook addresses = directory.addresses();
    if (seating.hasLeader()) {
      directory.ask(addresses.current(seating.getLeader()));
    }
    List<Contact> seats = seating.getSeatsList();
    boolean impatient = loop.now() - begunAt > RESTRAINT_MILLIS;
    if (!seatAnswered || impatient) {
      favourite = loop.random().nextInt();
    }
    if (!seats.isEmpty()) {
      directory.ask(addresses.current(seats.get(Math.floorMod(favourite, seats.size()))));
    }
    if (!seatAnswered && impatient) {
      addresses.next(1).forEach(directory::ask);
    }
    seatAnswered = false;
  }
}
