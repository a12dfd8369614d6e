package org.deskfarm.lab.sim.trial;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.deskfarm.core.env.Identity;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.Reply;
import org.jspecify.annotations.Nullable;

/** One seed: an office, its users and its faults, then calm. */
public final class Trial {
  /** {@code failure} is null if the seed passed. Equal fingerprints mean equal runs. */
  public record Outcome(
      long seed, long fingerprint, long simulatedMillis, @Nullable String failure) {}

  /** From this seed on, offices are so large that the rules for crowds apply. */
  static final long FIRST_CROWD = 1_000_000;

  /** From this seed on, floors are joined by a narrow trunk, so that jobs map for each band. */
  static final long FIRST_BANDED = 2_000_000;

  /** From this seed on, the jobs are incremental. Every other office has a narrow trunk. */
  static final long FIRST_NIGHTLY = 3_000_000;

  /** From this seed on, there are {@link Disasters}. */
  static final long FIRST_DISASTROUS = 4_000_000;

  /** From this seed on, one job meets {@link EndlessChurn}. */
  static final long FIRST_RESTLESS = 5_000_000;

  /** From this seed on, users also ask queries. Every third office has a narrow trunk. */
  static final long FIRST_QUERYING = 6_000_000;

  /** From this seed on, most of those prove too large somewhere, and start again stepwise. */
  static final long FIRST_STEPWISE = 6_500_000;

  /** From this seed on, offices have several sites. Every other one has {@link Blackouts}. */
  static final long FIRST_IN_SITES = 7_000_000;

  /** From this seed on, the users make {@link SyncTraffic}. */
  static final long FIRST_SYNCING = 50_000_000;

  /** From this seed on, jobs meet {@link UnmendedFaults}. */
  static final long FIRST_UNMENDED = 60_000_000;

  /** From this seed on, those jobs have {@link Restrictions}, and most offices two sites. */
  static final long FIRST_VARIED = 70_000_000;

  /** From this seed on, all the seeds below it come again on PCs that share their cores. */
  static final long FIRST_SHARING_CORES = 100_000_000;

  /** From this seed on, they come again under {@code wake=true}, and so with less disk. */
  static final long FIRST_WAKING = 2 * FIRST_SHARING_CORES;

  /** From this seed on, those with a storm of faults come again, with an {@link Upgrade} in it. */
  static final long FIRST_SWITCHING = 3 * FIRST_SHARING_CORES;

  private static final int[] RESTLESS_SIZES = {30, 60, 120};
  private static final int[] BANDED_SIZES = {6, 9, 12, 12, 16, 24};
  private static final int[] CROWDS = {70, 105, 120, 150};
  private static final int[] SIZES = {3, 4, 5, 6, 8, 10, 12, 16, 24};
  private static final long NARROW_TRUNK = 200_000_000;
  private static final long[] BANDED_TRUNKS = {40_000_000, 60_000_000, 100_000_000};
  private static final long STORM_MILLIS = 45_000;

  private Trial() {}

  /** {@code reader} gets the trace, line by line. It makes no difference to the run. */
  public static Outcome run(long seed, @Nullable Consumer<String> reader) {
    long story = seed % FIRST_SHARING_CORES;
    boolean shares = seed >= FIRST_SHARING_CORES && seed < FIRST_WAKING;
    return run(seed, story, shares ? plan(story).sharingCores() : plan(story), reader);
  }

  private static void allowWaking(Office office) {
    var change = AccessRequest.newBuilder();
    change.getChangePolicyBuilder().addSettingsBuilder().setKey("wake").setValue("true");
    var user = new User(office, new Identity(Identity.Role.ADMIN, User.NAME));
    user.<Reply>await("PCs may be woken", done -> user.change(change, done));
  }

  private static Outcome run(
      long name, long seed, Office.Plan plan, @Nullable Consumer<String> reader) {
    var office = new Office(seed, plan, reader);
    office.trace.note(plan);
    String failure = null;
    try {
      if (name >= FIRST_SWITCHING) {
        office.pcs.forEach(Pc::crash);
        office.upgrade = new Upgrade(office, STORM_MILLIS);
        office.pcs.forEach(Pc::start);
      } else if (name >= FIRST_WAKING) {
        allowWaking(office);
      }
      if (seed >= FIRST_UNMENDED) {
        new UnmendedFaults(office, seed >= FIRST_VARIED).play();
      } else if (seed >= FIRST_IN_SITES && seed < FIRST_SYNCING) {
        playInSites(office, seed);
      } else if (seed >= FIRST_QUERYING) {
        play(office, seed);
      } else if (seed >= FIRST_RESTLESS) {
        new EndlessChurn(office).play();
      } else if (seed >= FIRST_DISASTROUS) {
        new Disasters(office).play();
      } else {
        play(office, seed);
      }
    } catch (AssertionError violation) {
      failure = violation.getMessage();
    } catch (RuntimeException fault) {
      var stack = new StringWriter();
      fault.printStackTrace(new PrintWriter(stack));
      failure = "at " + office.now() + " ms, a process threw " + stack;
    }
    return new Outcome(name, office.history.fingerprint(), office.now(), failure);
  }

  private static Office.Plan plan(long seed) {
    var random = new SplittableRandom(~seed);
    if (seed >= FIRST_VARIED && seed % 3 > 0) {
      int floors = 1 + random.nextInt(2);
      return new Office.Plan(
              2 * floors * (3 + random.nextInt(3)),
              floors,
              1 + random.nextInt(2),
              random.nextBoolean() ? BANDED_TRUNKS[0] : 0)
          .inSites(2);
    } else if (seed >= FIRST_UNMENDED) {
      return new Office.Plan(
          BANDED_SIZES[random.nextInt(BANDED_SIZES.length)],
          1 + random.nextInt(3),
          1 + random.nextInt(2),
          random.nextBoolean() ? BANDED_TRUNKS[0] : 0);
    } else if (seed >= FIRST_SYNCING) {
      return plan(seed % FIRST_CROWD);
    } else if (seed >= FIRST_IN_SITES) {
      return planInSites(random, seed % 2 == 0);
    } else if (seed >= FIRST_RESTLESS && seed < FIRST_QUERYING) {
      int pcs = RESTLESS_SIZES[random.nextInt(RESTLESS_SIZES.length)];
      return new Office.Plan(pcs, 1 + random.nextInt(2), 1, 0);
    } else if (banded(seed)) {
      int pcs = BANDED_SIZES[random.nextInt(BANDED_SIZES.length)];
      return new Office.Plan(
          pcs,
          pcs >= 9 && random.nextInt(3) == 0 ? 3 : 2,
          1 + random.nextInt(2),
          BANDED_TRUNKS[random.nextInt(BANDED_TRUNKS.length)]);
    }
    int[] sizes = seed < FIRST_CROWD || seed >= FIRST_NIGHTLY ? SIZES : CROWDS;
    return new Office.Plan(
        sizes[random.nextInt(sizes.length)],
        1 + random.nextInt(2),
        1 + random.nextInt(3),
        random.nextInt(3) == 0 ? NARROW_TRUNK : 0);
  }

  /** Blackouts need three places, which may be the floors of one site. */
  private static Office.Plan planInSites(SplittableRandom random, boolean blackouts) {
    int sites = blackouts ? List.of(1, 3, 3, 4).get(random.nextInt(4)) : 2 + random.nextInt(2);
    int floors = sites == 1 ? 3 + random.nextInt(3) : 1 + random.nextInt(2);
    int pcs = sites * floors * (3 + random.nextInt(3));
    long trunk = List.of(0L, NARROW_TRUNK, 20_000_000_000L).get(random.nextInt(3));
    return new Office.Plan(pcs, floors, 1 + random.nextInt(2), trunk).inSites(sites);
  }

  private static void playInSites(Office office, long seed) {
    var story = new Blackouts(office);
    story.stateLinks();
    if (seed % 2 == 0) {
      story.play();
    } else {
      play(office, seed);
    }
  }

  private static boolean banded(long seed) {
    if (seed >= FIRST_QUERYING && seed < FIRST_SYNCING) {
      return seed >= FIRST_IN_SITES || seed % 3 == 0;
    }

    return seed >= FIRST_BANDED
        && seed < FIRST_DISASTROUS
        && (seed < FIRST_NIGHTLY || seed % 2 == 0);
  }

  private static Users users(Office office, long seed, User first) {
    if (seed >= FIRST_SYNCING) {
      return new SyncTraffic(office);
    } else if (seed >= FIRST_QUERYING) {
      return new Traffic(office, 2, false)
          .withQueries(
              seed >= FIRST_STEPWISE && seed < FIRST_IN_SITES
                  ? ModelQuery.TIGHT_MEMORY
                  : Code.AMPLE_MEMORY);
    }
    return seed >= FIRST_NIGHTLY
        ? new NightlyTraffic(office, first)
        : new Traffic(office, 3, banded(seed));
  }

  private static void play(Office office, long seed) {
    var first = new User(office);
    first.await("the code was put", first::putCode);
    Users traffic = users(office, seed, first);
    var faults = new FaultInjector(office, banded(seed));
    faults.runFor(STORM_MILLIS);
    office.trace.note("the faults stop");
    traffic.stop();
    faults.mend();
    if (office.upgrade != null) {
      office.upgrade.awaitEnd();
    }
    office.await("every user has an answer", 120_000, traffic::finished);
    traffic.afterFaults();
    new Convergence(office).require();
    LastingFaults.strike(office);
  }
}
