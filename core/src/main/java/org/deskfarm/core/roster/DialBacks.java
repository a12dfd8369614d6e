package org.deskfarm.core.roster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Timing;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Dial;
import org.deskfarm.format.wire.DialResult;
import org.deskfarm.format.wire.Hello;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Seating;
import org.jspecify.annotations.Nullable;

/**
 * Finds the peers that can call out but can't be called, as behind a firewall or a VPN's address
 * translation. Heartbeats don't show that, so the leader has the group's members dial each peer:
 * before it is let in, now and then, and when a transfer with it has failed. One answer clears a
 * peer. It is uncallable once members on different floors have all failed, while it was heard from
 * throughout.
 */
final class DialBacks {
  /** What is known of calling a peer. */
  enum Verdict {
    PENDING,
    CALLABLE,
    UNCALLABLE
  }

  private static final int WITNESSES = 3;

  /** A firewall may keep a caller waiting, so the next witness doesn't wait for the last. */
  private static final long STAGGER_MILLIS = 1_000;

  private static final long SHORTEST_ROUND_MILLIS = 20_000;

  /** Each dial is a handshake, so in a large office the members share 20 a second. */
  private static final long ROUND_MILLIS_PER_PEER = 50;

  /** Only checks that somebody waits for may be as frequent as this. */
  private static final long SHORTEST_GAP_MILLIS = 2_000;

  /** A peer that is kept out asks again every second. */
  private static final long FORGOTTEN_MILLIS = 5_000;

  /** Unless a check of it can advance, a peer that takes calls is looked at only this often. */
  private static final long LOOK_MILLIS = 1_000;

  private static final class Check {
    final long number;
    final List<Session> asked = new ArrayList<>();
    final List<Session> failed = new ArrayList<>();
    long askedAt;
    long failedAt;

    Check(long number) {
      this.number = number;
    }
  }

  /** One process, at one address. */
  private static final class Callee {
    final long boot;
    PeerInfo info;
    Verdict verdict;
    long verdictAt;
    long checkedAt = Long.MIN_VALUE / 2;
    long dueAt;
    long lookAt = Long.MIN_VALUE;
    long heardAt;
    @Nullable Check check;

    Callee(Hello hello, Verdict verdict, long now) {
      boot = hello.getBoot();
      info = hello.getInfo();
      this.verdict = verdict;
      verdictAt = now;
      dueAt = now;
    }

    String name() {
      return info.getContact().getName();
    }
  }

  /** A tick looks at every callee, so above 1,000 not every tick has a look. */
  private static final int CALLEES_PER_MILLI = 10;

  private final Loop loop;
  private final Supplier<Seating> seating;
  private final Function<String, @Nullable Session> sessions;
  private final Consumer<PeerInfo> foundUncallable;
  private final Map<String, Callee> callees = new LinkedHashMap<>();
  private long checks;
  private long restsUntil = Long.MIN_VALUE;

  DialBacks(
      Loop loop,
      Supplier<Seating> seating,
      Function<String, @Nullable Session> sessions,
      Consumer<PeerInfo> foundUncallable) {
    this.loop = loop;
    this.seating = seating;
    this.sessions = sessions;
    this.foundUncallable = foundUncallable;
  }

  /** {@code logged} is what the log implies, and counts for a peer that is new to this leader. */
  Verdict hello(Hello hello, Verdict logged) {
    long now = loop.now();
    Contact contact = hello.getInfo().getContact();
    Callee callee = callees.get(contact.getName());
    if (callee == null
        || callee.boot != hello.getBoot()
        || !callee.info.getContact().equals(contact)) {
      callee = new Callee(hello, logged, now);
      if (logged == Verdict.CALLABLE) {
        callee.dueAt += SHORTEST_GAP_MILLIS + ROUND_MILLIS_PER_PEER * callees.size();
      }
      callees.put(contact.getName(), callee);
    }
    callee.info = hello.getInfo();
    callee.heardAt = now;
    advance(callee, now);
    return callee.verdict;
  }

  void dialled(Session witness, DialResult result) {
    Callee callee = callees.get(result.getPeer());
    Check check = callee == null ? null : callee.check;
    if (callee == null || check == null || check.number != result.getCheck()) {
      return;
    }
    if (result.getAnswered()) {
      conclude(callee, Verdict.CALLABLE);
    } else {
      check.failed.add(witness);
      check.failedAt = loop.now();
    }
  }

  /** Somebody has failed to reach this peer. */
  void doubt(String peer) {
    Callee callee = callees.get(peer);
    if (callee != null) {
      long gap = (long) (SHORTEST_GAP_MILLIS * Timing.leniency(seating.get().getSize()));
      callee.dueAt = Math.min(callee.dueAt, callee.checkedAt + gap);
    }
  }

  /** The uncallable peers that are running. */
  Stream<PeerInfo> uncallable() {
    return callees.values().stream()
        .filter(callee -> callee.verdict == Verdict.UNCALLABLE)
        .map(callee -> callee.info);
  }

  void tick() {
    long now = loop.now();
    if (now < restsUntil) {
      return;
    }
    restsUntil = now + callees.size() / CALLEES_PER_MILLI;
    List<Callee> due = new ArrayList<>();
    for (Callee callee : callees.values()) {
      boolean lacksWitness = callee.check != null && callee.check.asked.isEmpty();
      if (now >= callee.lookAt || (now >= callee.dueAt && !lacksWitness)) {
        due.add(callee);
      }
    }
    for (Callee callee : due) {
      callee.lookAt = now + (callee.verdict == Verdict.CALLABLE ? LOOK_MILLIS : 0);
      Session session = sessions.apply(callee.name());
      callee.heardAt = session == null ? callee.heardAt : session.heardAt;
      if (session == null && now - callee.heardAt > FORGOTTEN_MILLIS) {
        callees.remove(callee.name());
      } else if (session != null && session.silent(now)) {
        // It takes no calls while it sleeps, either.
        callee.check = null;
      } else {
        advance(callee, now);
      }
    }
  }

  private void advance(Callee callee, long now) {
    if (now < callee.dueAt) {
      return;
    }
    if (callee.check == null) {
      callee.check = new Check(++checks);
    }
    Check check = callee.check;
    check.asked.removeIf(witness -> !attentive(witness, now));
    boolean allFailed = check.failed.containsAll(check.asked);
    if (!allFailed && now - check.askedAt < STAGGER_MILLIS) {
      return;
    }
    Session next = check.asked.size() < WITNESSES ? nextWitness(callee, check, now) : null;
    if (next != null) {
      check.asked.add(next);
      check.askedAt = now;
      next.dial(Dial.newBuilder().setCheck(check.number).setPeer(callee.info.getContact()).build());
    } else if (check.asked.isEmpty()) {
      // Somebody has to be first. A member that is uncallable may be the only one that could judge.
      if (callee.verdict == Verdict.PENDING || now - callee.dueAt >= Arrivals.SETTLING_MILLIS) {
        callee.verdict = Verdict.CALLABLE;
      }
    } else if (allFailed && callee.heardAt > check.failedAt) {
      conclude(callee, Verdict.UNCALLABLE);
    }
  }

  /** From a place that has yet to try, since one may be cut off. The leader has enough to do. */
  private @Nullable Session nextWitness(Callee callee, Check check, long now) {
    Seating group = seating.get();
    Stream<String> members =
        Stream.concat(group.getSeatsList().stream(), group.getStandbysList().stream())
            .map(Contact::getName);
    List<Session> willing = willing(members, callee, check, now);
    if (willing.isEmpty() && !check.failed.isEmpty()) {
      // One or two members may be at fault themselves.
      willing = willing(callees.keySet().stream(), callee, check, now);
    }
    Collections.rotate(willing, (int) check.number);
    List<String> tried = check.asked.stream().map(Session::floor).toList();
    return willing.stream()
        .min(
            Comparator.comparing((Session witness) -> tried.contains(witness.floor()))
                .thenComparing(
                    witness ->
                        tried.stream().anyMatch(floor -> Floors.sameSite(floor, witness.floor())))
                .thenComparing(witness -> witness.name().equals(group.getLeader().getName())))
        .orElse(null);
  }

  private List<Session> willing(Stream<String> peers, Callee callee, Check check, long now) {
    return peers
        .filter(name -> !name.equals(callee.name()))
        .flatMap(name -> Stream.ofNullable(sessions.apply(name)))
        .filter(witness -> attentive(witness, now) && !check.asked.contains(witness))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private boolean attentive(Session witness, long now) {
    return witness.equals(sessions.apply(witness.name())) && !witness.silent(now);
  }

  private void conclude(Callee callee, Verdict verdict) {
    long now = loop.now();
    boolean news = verdict != callee.verdict;
    callee.verdict = verdict;
    callee.verdictAt = news ? now : callee.verdictAt;
    callee.check = null;
    callee.checkedAt = now;
    long round = Math.max(SHORTEST_ROUND_MILLIS, ROUND_MILLIS_PER_PEER * callees.size());
    long untilNext = Math.clamp((now - callee.verdictAt) / 4, SHORTEST_GAP_MILLIS, round);
    callee.dueAt = now + (verdict == Verdict.CALLABLE ? round : untilNext);
    if (news && verdict == Verdict.UNCALLABLE) {
      foundUncallable.accept(callee.info);
    }
  }
}
