package org.deskfarm.core.jobs.shuffle;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.store.leader.ObjectLocations.Sources;
import org.deskfarm.core.store.placement.DepotBooking;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.JobOrder;
import org.deskfarm.format.wire.ListName;
import org.deskfarm.format.wire.ListPages;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.ReadList;
import org.deskfarm.format.wire.RunListing;
import org.deskfarm.format.wire.Winner;
import org.jspecify.annotations.Nullable;

/**
 * Says where one band's winning runs are. Each run is written into a list, which goes to its two
 * {@link ListKeepers}, and readers are told only where the lists end. So the leader's work grows
 * with the runs and with the readers, but not with their product. A new leader, or a retry, lists
 * them afresh. See journal/depots-list-runs.md.
 *
 * <p>A run is listed again only to name a holder that its entry lacks. Who is there is told apart,
 * by {@link ListedHolders}.
 */
final class BandListing {
  /** All readers are told at once no more often than this for each. */
  private static final long ROUND_MILLIS_PER_READER = 2;

  /**
   * A round waits until each reader has this much to fetch for each list. Asking for the list and
   * its pieces costs as much as a tenth of that.
   */
  private static final long ROUND_BYTES_PER_READ = 1_000_000;

  /**
   * Near the end, a round has this many times what is still to come. Gathering outruns the maps.
   */
  private static final int SHRINKING = 2;

  /** What a reduce may be waiting for is never held back for longer. */
  private static final long URGENT_MILLIS = 200;

  /** Readers that miss nothing hear of runs that have moved this much more seldom. */
  private static final int LEISURE = 3;

  /** A new leader may have a million to list, and a dark floor as many to list again. */
  private static final int RUNS_PER_TURN = 10_000;

  private static final long TURN_MILLIS = 100;

  /** Every reader that misses a run says so several times a second. */
  private static final long SOUGHT_MILLIS = 1_000;

  /** Runs whose entries name the same few of their holders. Some may have moved on since. */
  private record Shelf(Sources listed, List<Run> runs) {}

  /** A winning run, or one that was. */
  static final class Run {
    final long digest;
    Winner map;
    long object;
    private boolean counts;

    /** A reader has missed it, or all that were listed have gone. So every holder is listed. */
    private boolean scarce;

    private long soughtAt = Long.MIN_VALUE / 2;

    private @Nullable RunList list;
    private @Nullable Sources listed;

    private Run(long digest, Winner map) {
      this.digest = digest;
      this.map = map;
    }
  }

  private final LoggedJob job;
  private final SchedulerContext context;
  private final Band band;
  private final Predicate<WorkerState> reads;
  private final long name;
  private final ListKeepers keepers;
  private final Long2ObjectMap<Run> runs = new Long2ObjectOpenHashMap<>();

  /** The runs that have won, or been put out, since the last round. */
  private final SequencedSet<Run> news = new LinkedHashSet<>();

  private final Long2ObjectMap<Run> byObject = new Long2ObjectOpenHashMap<>();
  private final ListedHolders holders;
  private final Map<Sources, Shelf> shelves = new HashMap<>();
  private final Map<String, Set<Sources>> shelvesByHolder = new HashMap<>();

  /** Those whose entries may lack a holder that readers need. */
  private final SequencedSet<Run> outdated = new LinkedHashSet<>();

  /** With the version that each has heard of. */
  private final Map<WorkerState, Integer> readers = new LinkedHashMap<>();

  /** The readers that miss some run. */
  private final Set<WorkerState> seekers = new LinkedHashSet<>();

  /** By the version that their readers have heard of, the orders for this one. */
  private final Map<Integer, RunListing> updates = new HashMap<>();

  private int version;
  private long digest;
  private boolean complete;
  private boolean revocations;

  /** The last round had no room for all the news. */
  private boolean unfinished;

  private long newBytes;
  private long allBytes;
  private long roundAt = Long.MIN_VALUE / 2;
  private long toldAt;
  private int toldVersion;
  private long reviewedAt = Long.MIN_VALUE / 2;

  /** {@code reads} tells whether a reader still has use for the band's runs. */
  BandListing(
      LoggedJob job,
      SchedulerContext context,
      Band band,
      DepotBooking depots,
      Predicate<WorkerState> reads) {
    this.job = job;
    this.context = context;
    this.band = band;
    this.reads = reads;
    holders = new ListedHolders(context);
    // A retry has a new lease.
    name = context.mark + job.leaseOf(context.mark);
    var lists = ListName.newBuilder().setJob(job.id()).setBand(band.getNumber()).setListing(name);
    keepers = new ListKeepers(context, depots, lists.build());
    job.winners.maps().forEach(this::entered);
  }

  void entered(Winner map) {
    for (MapOutput output : map.getOutput().getRunsList()) {
      if (output.getBand() == band.getNumber()) {
        Run run = runs.computeIfAbsent(output.getDigest(), digest -> new Run(digest, map));
        run.map = map;
        run.object = output.getObject().getId();
        run.counts = true;
        run.scarce = false;
        byObject.put(run.object, run);
        news.add(run);
        newBytes += output.getObject().getSize();
        allBytes += output.getObject().getSize();
      }
    }
  }

  void ousted(Winner map) {
    for (MapOutput output : map.getOutput().getRunsList()) {
      if (output.getBand() == band.getNumber()) {
        Run run = runs.get(output.getDigest());
        run.counts = false;
        byObject.remove(run.object);
        news.add(run);
        revocations = true;
      }
    }
  }

  /** Of any object, whether or not it is one of the band's runs. */
  void copiesChanged(long object) {
    Run run = byObject.get(object);
    if (run != null && run.listed != null) {
      outdated.add(run);
    }
  }

  /** The peer is to hear of the band's runs, for as long as it reads them. */
  void addReader(WorkerState reader) {
    readers.putIfAbsent(reader, 0);
    publishIfDue();
    if (readers.containsKey(reader)) {
      tell(reader);
    }
  }

  void left(WorkerState reader) {
    readers.remove(reader);
    seekers.remove(reader);
  }

  /** Takes in the runs that a reader could not fetch, and returns those of them that count. */
  List<Run> missed(@Nullable WorkerState reader, List<Long> digests) {
    List<Run> missed = new ArrayList<>();
    for (long each : digests) {
      Run run = runs.get(each);
      if (run != null && run.counts) {
        run.scarce = true;
        missed.add(run);
        if (context.now() - run.soughtAt >= SOUGHT_MILLIS) {
          run.soughtAt = context.now();
          outdated.add(run);
        }
      }
    }
    if (digests.isEmpty()) {
      seekers.remove(reader);
    } else if (reader != null && readers.containsKey(reader)) {
      seekers.add(reader);
      tell(reader);
    }
    return missed;
  }

  /** For a reader that no keeper has answered. */
  ListPages read(ReadList request) {
    int list = request.getName().getList();
    return list >= 0 && list < keepers.lists.size()
        ? keepers.lists.get(list).read(request)
        : ListPages.getDefaultInstance();
  }

  void tick() {
    long now = context.now();
    if (version > 0 && now - reviewedAt >= Math.min(gapMillis(), URGENT_MILLIS)) {
      reviewedAt = now;
      boolean changed = holders.review(version + 1, this::gone);
      for (int i = 0; i < RUNS_PER_TURN && !outdated.isEmpty(); i++) {
        relist(outdated.removeFirst());
      }
      changed |= holders.review(version + 1, this::gone);
      if (keepers.publish(readers.keySet(), version + 1) || changed) {
        version++;
        updates.clear();
      }
      seekers.forEach(this::tell);
      if (toldVersion < version && now - toldAt >= (complete ? 1 : LEISURE) * gapMillis()) {
        tellAll();
      }
    }
    publishIfDue();
  }

  /** The last round is never held back, since every reduce waits for it. */
  void publishIfDue() {
    // A new leader would name other keepers than those that readers are connected to.
    if (readers.isEmpty() || (version == 0 && context.sessionManager.crowdRushing())) {
      return;
    }
    boolean tiled = job.winners.mapsComplete(band.getNumber());
    long gap = tiled ? Math.min(gapMillis(), URGENT_MILLIS) : gapMillis();
    long worthwhile = ROUND_BYTES_PER_READ * Math.max(1, keepers.lists.size()) * expectedReaders();
    boolean due =
        !news.isEmpty()
            && (tiled
                || revocations
                || worthARound(
                    newBytes, allBytes, job.winners.mapped(band.getNumber()), worthwhile));
    long sinceRound = context.now() - roundAt;
    if (unfinished ? sinceRound < TURN_MILLIS : tiled == complete && !(due && sinceRound >= gap)) {
      return;
    }
    boolean begun = unfinished;
    for (int i = 0; i < RUNS_PER_TURN && !news.isEmpty(); i++) {
      listNews(news.removeFirst());
    }
    unfinished = !news.isEmpty();
    revocations = false;
    newBytes = 0;
    complete = tiled && !unfinished;
    roundAt = context.now();
    holders.review(++version, this::gone);
    keepers.publish(readers.keySet(), version);
    updates.clear();
    if (!begun || !unfinished) {
      tellAll();
    }
  }

  /**
   * Rounds shrink towards the end, so that little is left to fetch once the maps are done.
   *
   * @param mapped the part of the input that {@code allBytes} came from
   */
  static boolean worthARound(long newBytes, long allBytes, double mapped, long worthwhileBytes) {
    return newBytes >= worthwhileBytes || newBytes * mapped >= SHRINKING * allBytes * (1 - mapped);
  }

  private void listNews(Run run) {
    digest -= run.listed == null ? 0 : run.digest;
    if (run.counts) {
      digest += run.digest;
      list(run, sources(run));
    } else if (run.listed != null) {
      run.listed = null;
      requireNonNull(run.list).revoke(run.digest);
    }
  }

  private void list(Run run, Sources sources) {
    if (run.list == null) {
      run.list = keepers.listFor(run.digest, sources.holders(), expectedReaders());
    }
    run.list.add(run.digest, run.object, sources);
    sources.holders().forEach(holders::add);
    shelve(run, sources);
  }

  private Sources sources(Run run) {
    Sources sources = context.store.sources(run.object, run.scarce);
    return sources.holders().isEmpty() ? context.store.sources(run.object, true) : sources;
  }

  private void shelve(Run run, Sources listed) {
    if (!listed.partial()) {
      run.listed = listed;
    } else if (!listed.equals(run.listed) || !shelves.containsKey(listed)) {
      Shelf shelf = shelves.computeIfAbsent(listed, this::newShelf);
      shelf.runs.add(run);
      run.listed = shelf.listed;
    }
  }

  private Shelf newShelf(Sources listed) {
    for (Contact holder : listed.holders()) {
      shelvesByHolder.computeIfAbsent(holder.getName(), _ -> new LinkedHashSet<>()).add(listed);
    }
    return new Shelf(listed, new ArrayList<>(1));
  }

  /** A reader would otherwise have to miss each run whose listed holders have all gone. */
  private void gone(String holder) {
    for (Sources listed : List.copyOf(shelvesByHolder.getOrDefault(holder, Set.of()))) {
      if (listed.holders().stream().noneMatch(holders::answers)) {
        listed
            .holders()
            .forEach(each -> requireNonNull(shelvesByHolder.get(each.getName())).remove(listed));
        for (Run run : requireNonNull(shelves.remove(listed)).runs) {
          if (listed.equals(run.listed)) {
            run.scarce = true;
            outdated.add(run);
          }
        }
      }
    }
  }

  private void relist(Run run) {
    Sources listed = run.listed;
    if (listed == null || news.contains(run)) {
      return;
    }
    Set<String> actual = names(context.store.sources(run.object, true));
    if (names(listed).containsAll(actual)) {
      return;
    }
    long good =
        listed.holders().stream()
            .filter(holder -> actual.contains(holder.getName()) && holders.answers(holder))
            .count();
    if (!run.scarce && good >= 2) {
      shelve(run, new Sources(listed.holders(), listed.depots(), true));
    } else {
      list(run, sources(run));
    }
  }

  private static Set<String> names(Sources sources) {
    return sources.holders().stream().map(Contact::getName).collect(Collectors.toSet());
  }

  private void tellAll() {
    toldAt = context.now();
    toldVersion = version;
    readers.keySet().removeIf(reads.negate());
    seekers.retainAll(readers.keySet());
    readers.keySet().forEach(this::tell);
  }

  private void tell(WorkerState reader) {
    int heard = requireNonNull(readers.put(reader, version));
    if (heard < version) {
      reader.order(JobOrder.newBuilder().setListing(updates.computeIfAbsent(heard, this::since)));
    }
  }

  private RunListing since(int heard) {
    var update = RunListing.newBuilder().setJob(job.id()).setBand(band).setName(name);
    keepers.lists.stream()
        .map(list -> list.headSince(heard))
        .filter(Objects::nonNull)
        .forEach(update::addHeads);
    update.addAllHolders(holders.since(heard));
    return update.setComplete(complete).setDigest(digest).build();
  }

  private int expectedReaders() {
    int homes = Math.min(context.workers().size(), context.slots()) / job.shuffle.bands().size();
    return Math.min(homes, band.getRanges());
  }

  private long gapMillis() {
    return ROUND_MILLIS_PER_READER * expectedReaders();
  }
}
