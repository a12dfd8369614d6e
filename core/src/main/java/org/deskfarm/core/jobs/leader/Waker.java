package org.deskfarm.core.jobs.leader;

import static org.deskfarm.format.Replication.COPIES;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.TaskMemory;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.roster.SessionManager;
import org.deskfarm.core.store.leader.ObjectLocations;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.core.store.state.Peers;
import org.deskfarm.format.policy.OfficePolicy;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.WakeCall;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the PCs that jobs need switched on: first the fewest holders that bring their input into
 * reach, and then as many more as would still find work. Reads, puts and new parity get the PCs
 * that they lack too. Just before the nightly job is due, all are woken.
 */
public final class Waker {
  /**
   * A running job, and the objects that it needs and can't reach. It may await every PC.
   *
   * @param taskMemory what a PC must allow to be of use to it
   * @param atOnce the most tasks that it may run, or 0
   */
  public record Appetite(
      JobStatus status, List<Long> missing, boolean awaitsAll, long taskMemory, int atOnce) {
    public Appetite(JobStatus status, List<Long> missing) {
      this(status, missing, false, 0, 0);
    }
  }

  private record Calls(int count, long lastAt) {}

  /** From a call until the PC works. One that takes longer is taken not to have heard. */
  static final long RISING_MILLIS = 90_000;

  /** Time for a second call, or for a company's thousands to be called and to join. */
  public static final long AHEAD_MILLIS = 2 * RISING_MILLIS;

  /**
   * A PC that is called while it is on stays so for five minutes, and one that has woken for two.
   */
  private static final long REMINDER_MILLIS = 60_000;

  private static final long ROUND_MILLIS = 5_000;

  /** 200 a second, as for a change of policy. */
  private static final int CALLS_PER_ROUND = 1_000;

  private static final int OBJECTS_PER_ROUND = 1_000;

  /**
   * Then it is no longer expected. It is still called for its slots: its owner may since have gone.
   */
  private static final int CALLS_PER_PC = 3;

  /** That leaves a whole day, and so a night, before a PC counts as lost. */
  private static final long LONG_AWAY_MILLIS = Peers.LOST_AFTER_MILLIS * 2 / 3;

  private static final long ROLL_CALL_MILLIS = 1_200_000;

  private static final long FORGOTTEN_MILLIS = 1_200_000;

  /** A job's pace is not judged sooner, and is taken to have got it this far at least. */
  private static final long FIRST_LOOK_MILLIS = 30_000;

  private static final double LEAST_PROGRESS = 0.02;

  /** Until then a slot is taken to map 200 MB a second, which few jobs do. */
  private static final double FASTEST_BYTES_PER_MILLI = 200_000;

  private static final Logger log = LoggerFactory.getLogger(Waker.class);

  private final Loop loop;
  private final SessionManager sessionManager;
  private final ObjectLocations store;
  private final Supplier<List<Appetite>> jobs;
  private final Map<String, Calls> calls = new HashMap<>();
  private final WakeTrial trial;
  private long roundAt = Long.MIN_VALUE;
  private long remindAt = Long.MIN_VALUE;
  private long rollCallAt = Long.MIN_VALUE;

  // When it began to wake PCs for a job that was due, and when it last did.
  private long aheadSince;
  private long aheadUntil = Long.MIN_VALUE / 2;

  /**
   * The most PCs that lately had their first call in one round, and until when they are awaited.
   */
  private Set<String> wave = Set.of();

  private long waveAwaitedUntil = Long.MIN_VALUE;
  private long waveForgottenAt = Long.MIN_VALUE;

  public Waker(
      Loop loop,
      SessionManager sessionManager,
      ObjectLocations store,
      Supplier<List<Appetite>> jobs) {
    this.loop = loop;
    this.sessionManager = sessionManager;
    this.store = store;
    this.jobs = jobs;
    trial = new WakeTrial(loop.now());
  }

  /** It has answered, so it may be called at once if it sleeps again. */
  public void joined(String peer) {
    calls.remove(peer);
    trial.joined(peer);
    if (wave.contains(peer)) {
      waveAwaitedUntil = Math.min(waveAwaitedUntil, loop.now() + ROUND_MILLIS);
    }
  }

  /** A few holders may have been called, and have come, well before the rest. */
  boolean waveIsToCome() {
    return loop.now() < waveAwaitedUntil;
  }

  /** Whether all who can be woken have just been, so that a job needn't wait for them. */
  boolean wokeAhead() {
    return loop.now() - aheadUntil < RISING_MILLIS && loop.now() - aheadSince >= RISING_MILLIS;
  }

  public void tick() {
    if (loop.now() >= roundAt) {
      roundAt = loop.now() + ROUND_MILLIS;
      var policy = new OfficePolicy(sessionManager.policy());
      boolean wakes =
          policy.wakesAt(loop.wallClock(), sessionManager.present().stream().map(Session::info))
              && sessionManager.settled();
      List<Appetite> running = wakes ? jobs.get() : List.of();
      List<Long> awaited = wakes ? store.awaitedObjects() : List.of();
      boolean ahead = wakes && store.habits().starts.isNear(loop.wallClock(), AHEAD_MILLIS);
      if (ahead) {
        keepAllAwake();
      }
      if (wakes && loop.now() >= rollCallAt) {
        callThoseLongAway();
      }
      if (trial.hasSucceeded(loop.now())) {
        log.info("PCs wake when they are called");
        store.sawWaking();
      }
      if (wakes
          && (ahead
              || !running.isEmpty()
              || !awaited.isEmpty()
              || !store.writeRefusal().isEmpty())) {
        calls.values().removeIf(made -> loop.now() - made.lastAt > FORGOTTEN_MILLIS);
        new Round().play(running, awaited, ahead);
      } else {
        calls.clear();
        if (wakes
            && trial.mayBegin(loop.now())
            && store.habits().waking.wantsTrial(loop.wallClock())) {
          beginTrial();
        }
      }
    }
  }

  private void keepAllAwake() {
    long now = loop.now();
    aheadSince = now - aheadUntil < RISING_MILLIS ? aheadSince : now;
    aheadUntil = now;
    if (now >= remindAt) {
      remindAt = now + REMINDER_MILLIS;
      sessionManager
          .present()
          .forEach(
              peer -> peer.order(WakeCall.newBuilder().setPeer(peer.info().getContact()).build()));
    }
  }

  /** Or a long weekend would have the store give them up, and no job would know to call them. */
  private void callThoseLongAway() {
    rollCallAt = loop.now() + ROLL_CALL_MILLIS;
    List<PeerInfo> overdue = new ArrayList<>(store.peersAwayFor(LONG_AWAY_MILLIS));
    overdue.removeIf(peer -> sessionManager.isBarred(peer.getContact().getName()));
    Collections.shuffle(overdue, loop.random());
    overdue.stream()
        .limit(CALLS_PER_ROUND)
        .forEach(new WakeRelays(sessionManager.present(), loop.random())::wake);
  }

  private void beginTrial() {
    List<PeerInfo> sleepers = new ArrayList<>(store.awayPeers());
    sleepers.removeIf(
        peer ->
            !PeerRecord.takesCopies(peer) || sessionManager.isBarred(peer.getContact().getName()));
    Collections.shuffle(sleepers, loop.random());
    trial
        .begin(sleepers, loop.now())
        .forEach(new WakeRelays(sessionManager.present(), loop.random())::wake);
  }

  private final class Round {
    /** Those that have been called least come first. */
    private final Map<String, PeerInfo> sleepers = new LinkedHashMap<>();

    private final Set<String> rising = new HashSet<>();
    private final List<PeerInfo> chosen = new ArrayList<>();
    private final OfficePolicy policy = new OfficePolicy(sessionManager.policy());
    private final List<PeerInfo> risingPcs = new ArrayList<>();
    private int risingDisks;

    void play(List<Appetite> running, List<Long> awaited, boolean jobIsDue) {
      findSleepers();
      bringIntoReach(
          Stream.concat(running.stream().flatMap(job -> job.missing.stream()), awaited.stream())
              .toList());
      int holders = chosen.size();
      if (jobIsDue || running.stream().anyMatch(Appetite::awaitsAll)) {
        callSlots(0, _ -> Double.MAX_VALUE);
      }
      // The jobs that need most memory come first, since their PCs serve the others too.
      for (long memory :
          running.stream().map(Appetite::taskMemory).distinct().sorted().toList().reversed()) {
        callSlots(
            memory,
            slots ->
                running.stream()
                    .filter(job -> job.taskMemory >= memory)
                    .mapToDouble(job -> slotsWanted(job, slots))
                    .sum());
      }
      long disks =
          sessionManager.present().stream()
              .filter(peer -> PeerRecord.takesCopies(peer.info()))
              .count();
      long disksWanted = Math.max(COPIES - disks, store.sleepersWanted());
      for (PeerInfo sleeper : List.copyOf(sleepers.values())) {
        if (PeerRecord.takesCopies(sleeper) && risingDisks < disksWanted) {
          choose(sleeper.getContact().getName());
        }
      }
      if (!chosen.isEmpty()) {
        log.info(
            "Waking {} PCs for their data, and {} to run tasks", holders, chosen.size() - holders);
        var neighbours = new WakeRelays(sessionManager.present(), loop.random());
        chosen.forEach(neighbours::wake);
        noteWave();
      }
    }

    /** Of PCs that allow so much memory. {@code wants} is told how many slots such PCs have now. */
    private void callSlots(long memory, IntToDoubleFunction wants) {
      Predicate<PeerInfo> fits = peer -> TaskMemory.allowance(peer) >= memory;
      int present =
          sessionManager.present().stream()
              .map(Session::info)
              .filter(fits)
              .mapToInt(PeerInfo::getSlots)
              .sum();
      double lacking =
          wants.applyAsDouble(present)
              - present
              - risingPcs.stream().filter(fits).mapToInt(policy::slotsAtWork).sum();
      for (PeerInfo sleeper : List.copyOf(sleepers.values())) {
        if (lacking > 0 && policy.slotsAtWork(sleeper) > 0 && fits.test(sleeper)) {
          choose(sleeper.getContact().getName());
          lacking -= policy.slotsAtWork(sleeper);
        }
      }
    }

    private void noteWave() {
      Set<String> firstCalled =
          chosen.stream()
              .map(peer -> peer.getContact().getName())
              .filter(name -> callsTo(name).count == 1)
              .collect(Collectors.toSet());
      if (firstCalled.size() > (loop.now() < waveForgottenAt ? wave.size() : 0)) {
        wave = firstCalled;
        waveAwaitedUntil = loop.now() + RISING_MILLIS;
        waveForgottenAt = waveAwaitedUntil + RISING_MILLIS;
      }
    }

    private void findSleepers() {
      List<PeerInfo> away = new ArrayList<>(store.awayPeers());
      Collections.shuffle(away, loop.random());
      away.sort(Comparator.comparingInt(peer -> callsTo(peer.getContact().getName()).count));
      for (PeerInfo peer : away) {
        String name = peer.getContact().getName();
        if (loop.now() < callsTo(name).lastAt + RISING_MILLIS) {
          if (callsTo(name).count <= CALLS_PER_PC) {
            expect(peer);
          }
        } else if (!sessionManager.isBarred(name)) {
          sleepers.put(name, peer);
        }
      }
    }

    /** A greedy set cover. */
    private void bringIntoReach(List<Long> missing) {
      List<List<String>> needs =
          new ArrayList<>(
              missing.stream()
                  .map(this::whoWouldHelp)
                  .filter(names -> !names.isEmpty())
                  .limit(OBJECTS_PER_ROUND)
                  .toList());
      Map<String, Integer> worth = new TreeMap<>();
      needs.forEach(names -> names.forEach(name -> worth.merge(name, 1, Integer::sum)));
      while (!needs.isEmpty()) {
        // The best of one need's holders is nearly the best of all, and takes no search.
        String best =
            Collections.max(
                needs.getLast(), Comparator.comparing(name -> worth.getOrDefault(name, 0)));
        choose(best);
        for (var each = needs.iterator(); each.hasNext(); ) {
          List<String> names = each.next();
          if (names.contains(best)) {
            names.forEach(name -> worth.merge(name, -1, Integer::sum));
            each.remove();
          }
        }
      }
    }

    /** Its holders, and then those of its group, each once before any is called again. */
    private List<String> whoWouldHelp(long object) {
      List<String> helpers = new ArrayList<>(store.awayHolders(object));
      if (helpers.stream()
          .noneMatch(
              name ->
                  rising.contains(name)
                      || (sleepers.containsKey(name) && callsTo(name).count == 0))) {
        helpers.addAll(store.awayHoldersOfGroup(object));
      }
      if (helpers.stream().anyMatch(rising::contains)) {
        return List.of();
      }
      helpers.removeIf(name -> !sleepers.containsKey(name) || callsTo(name).count >= CALLS_PER_PC);
      int fewest = helpers.stream().mapToInt(name -> callsTo(name).count).min().orElse(0);
      return helpers.stream().filter(name -> callsTo(name).count == fewest).toList();
    }

    private void expect(PeerInfo peer) {
      rising.add(peer.getContact().getName());
      risingPcs.add(peer);
      risingDisks += PeerRecord.takesCopies(peer) ? 1 : 0;
    }

    private void choose(String name) {
      PeerInfo sleeper = chosen.size() < CALLS_PER_ROUND ? sleepers.remove(name) : null;
      if (sleeper != null) {
        chosen.add(sleeper);
        expect(sleeper);
        calls.put(name, new Calls(callsTo(name).count + 1, loop.now()));
      }
    }
  }

  private Calls callsTo(String peer) {
    return calls.getOrDefault(peer, new Calls(0, Long.MIN_VALUE));
  }

  /** As many as leave a newcomer work for as long as it took to rise, and no more than tasks. */
  private static double slotsWanted(Appetite appetite, int slots) {
    JobStatus job = appetite.status;
    if (slots == 0) {
      return 1;
    }
    double tasks = (1 - job.getProgress()) * (job.getSplits() + job.getRanges());
    double most = appetite.atOnce > 0 ? Math.min(tasks, appetite.atOnce) : tasks;
    return Math.max(0, Math.min(most, slots * (millisLeft(job, slots) / RISING_MILLIS - 1)));
  }

  private static double millisLeft(JobStatus job, int slots) {
    double left = 1 - job.getProgress();
    if (job.getElapsedMillis() < FIRST_LOOK_MILLIS) {
      long fresh = job.getInputBytes() - job.getFigures().getReusedInputBytes();
      return left * fresh / slots / FASTEST_BYTES_PER_MILLI;
    }
    return job.hasMillisLeft()
        ? (double) job.getMillisLeft()
        : job.getElapsedMillis() * left / Math.max(job.getProgress(), LEAST_PROGRESS);
  }
}
