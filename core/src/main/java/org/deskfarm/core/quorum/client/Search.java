package org.deskfarm.core.quorum.client;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Timing;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Seating;

/**
 * Whom to ask for the leader, and how often, for as long as the {@link Directory} has none. Every
 * peer searches at once, and each first question costs a seat a handshake. So the more peers there
 * are, the smaller is each one's share of the questions.
 */
final class Search {
  private static final long FIRST_GAP_MILLIS = 100;
  private static final long LONGEST_GAP_MILLIS = 1_000;
  private static final int STRANGERS_PER_ROUND = 8;

  /** How many searchers' full rounds a seat can answer without falling behind. */
  private static final int ROUNDS_BORNE = 100;

  /** Seats nearly always know, so nobody else is asked for this long, and 1 ms for each peer. */
  private static final long RESTRAINT_MILLIS = 250;

  /** An heir has had time to win, and to say so. Until then, questions would only delay it. */
  private static final long SUCCESSION_MILLIS = 1_500;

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

  /** The first of the seats that are asked. It is kept while one answers, as is the connection. */
  private int firstSeat;

  Search(Loop loop, Directory directory) {
    this.loop = loop;
    this.directory = directory;
  }

  void begin() {
    if (!searching) {
      searching = true;
      gap = FIRST_GAP_MILLIS;
      begunAt = loop.now();
      discoverAt = begunAt + FIRST_DISCOVERY_MILLIS + 2L * directory.size();
      loop.after(loop.random().nextLong(directory.size() / 4 + 1), this::round);
    }
  }

  /** How long the present search has gone on. */
  long lastedMillis() {
    return loop.now() - begunAt;
  }

  void seatAnswered() {
    seatAnswered = true;
  }

  /** Asks this process's share of the seats, which may be none. */
  void askSomeSeats() {
    firstSeat = loop.random().nextInt();
    ask(seats(share(directory.published().getSeatsCount())), true);
  }

  /** Asks every member, and a few other peers. */
  void askEveryone() {
    Seating seating = directory.published();
    Set<Contact> asked = seats(seating.getSeatsCount());
    asked.addAll(seating.getStandbysList());
    asked.addAll(directory.addresses().next(STRANGERS_PER_ROUND));
    ask(asked, false);
  }

  private void round() {
    searching = !directory.hasLeader();
    if (!searching) {
      return;
    }
    Seating seating = directory.published();
    long elapsed = loop.now() - begunAt;
    if (elapsed < SUCCESSION_MILLIS && seating.hasLeader() && directory.heirs.any()) {
      ask(Set.of(seating.getLeader()), true);
      loop.after(SUCCESSION_MILLIS, this::round);
      return;
    }
    boolean widely = seating.getSeatsCount() == 0 || elapsed >= RESTRAINT_MILLIS + directory.size();
    if (!seatAnswered || widely) {
      firstSeat = loop.random().nextInt();
    }
    Set<Contact> asked = seats(Math.max(1, share(seating.getSeatsCount())));
    if (seating.hasLeader()) {
      asked.add(seating.getLeader());
    }
    if (widely) {
      asked.addAll(seating.getStandbysList().subList(0, share(seating.getStandbysCount())));
      asked.addAll(
          directory.addresses().next(Math.max(seatAnswered ? 0 : 1, share(STRANGERS_PER_ROUND))));
    }
    seatAnswered = false;
    ask(asked, false);
    if (loop.now() >= discoverAt) {
      discoverAt = loop.now() + Math.min(elapsed, LONGEST_DISCOVERY_GAP_MILLIS);
      directory.discover();
      seating.getSeatsList().forEach(this::askAtOtherAddress);
    }
    loop.after(Math.max(gap, Timing.leaderBeatMillis(directory.size())), this::round);
    gap = Math.min(LONGEST_GAP_MILLIS, gap * 3 / 2);
  }

  /** A clone answers in the leader's name that it doesn't lead, so its address never fails. */
  private void askAtOtherAddress(Contact seat) {
    Contact other = directory.addresses().fallback(seat.getName());
    if (other != null && !other.equals(directory.addresses().current(seat))) {
      directory.ask(other);
    }
  }

  private int share(int questions) {
    return questions * ROUNDS_BORNE / (ROUNDS_BORNE + directory.size());
  }

  private Set<Contact> seats(int count) {
    List<Contact> seats = directory.published().getSeatsList();
    Set<Contact> some = new LinkedHashSet<>();
    for (int turn = 0; turn < Math.min(count, seats.size()); turn++) {
      some.add(seats.get(Math.floorMod((long) firstSeat + turn, seats.size())));
    }
    return some;
  }

  /** Asks all at once and waits for none, so a frozen peer holds nothing up. */
  private void ask(Set<Contact> peers, boolean brief) {
    peers.stream()
        .map(directory.addresses()::current)
        .distinct()
        .forEach(peer -> directory.ask(peer, brief));
  }
}
