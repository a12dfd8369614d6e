package org.deskfarm.core.transfer;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.HolderNews;
import org.deskfarm.format.wire.ListPage;
import org.deskfarm.format.wire.ListPages;
import org.deskfarm.format.wire.ListedShelf;
import org.deskfarm.format.wire.MissedRuns;
import org.deskfarm.format.wire.RunListing;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a peer that gathers some ranges of one band reads next, and from whom. It reads the
 * lists of the band's runs, and keeps account of which pieces have arrived, but not of where they
 * lie. It does no reading itself, and is not safe for several threads.
 *
 * <p>A run is known by its digest, so the pieces of a map that ran again with the same output stay
 * good. A read that stands still is overtaken by reads from the runs' other holders. A range that
 * another home has is {@linkplain RangeCopy copied} first, and only the rest is read from the runs.
 */
public final class FetchPlanner {
  /** So that a request stays small, and the leader's work for it too. */
  public static final int MOST_WANTED = 200;

  private static final int MOST_READS = 12;
  private static final int MOST_RUNS_PER_READ = 256;
  private static final long RETRY_MILLIS = 500;

  /** The leader hears of missed runs this often, and sooner if they are others. */
  private static final long REMINDER_MILLIS = 1_000;

  private static final long LEAST_REPORT_GAP_MILLIS = 200;
  private static final long SUSPICION_MILLIS = 10_000;

  /** A read stands still after this long, or after several times the usual gap in its progress. */
  private static final long LEAST_PATIENCE_MILLIS = 1_500;

  private static final int USUAL_GAPS = 4;

  /** While no reduce waits, a slow read costs nothing and a second one does. */
  private static final int LEISURE = 5;

  /** Some ranges of one run. */
  public record Want(long digest, long object, List<Integer> ranges) {}

  /** One request to one holder. */
  public static final class Read {
    public final Contact holder;
    public final List<Want> wants = new ArrayList<>();
    private final Holder from;
    private final int turn;

    /** The distinct lists of ranges, which its wants share. */
    private final Map<List<Integer>, List<Integer>> rangeLists = new HashMap<>();

    private long advancedAt;
    private boolean overtaken;

    /** The leader says that its holder has gone, or no longer lists that for some of its runs. */
    private boolean outdated;

    private Read(Holder from, int turn, long now) {
      this.from = from;
      this.turn = turn;
      holder = from.contact;
      advancedAt = now;
    }
  }

  private static final class Holder {
    final Set<Run> queue = new LinkedHashSet<>();
    Contact contact;

    /** Null until the leader has said anything of it but in a list. */
    HolderNews.@Nullable State state;

    boolean known;
    long failedAt = Long.MIN_VALUE / 2;
    @Nullable Read read;

    Holder(Contact contact) {
      this.contact = contact;
    }
  }

  private static final class Run {
    final long digest;
    final long object;
    final List<Holder> holders;
    final int depots;
    final List<Holder> tried = new ArrayList<>(0);

    /** Whom it is queued for, or being read from. */
    @Nullable Holder holder;

    long retryAt;

    Run(long digest, long object, List<Holder> holders, int depots) {
      this.digest = digest;
      this.object = object;
      this.holders = holders;
      this.depots = depots;
    }
  }

  private final Contact self;
  private final Predicate<String> suspected;
  private final RandomGenerator random;
  private final ListReader lists;
  private MissedRuns missed;
  private long reportedAt = Long.MIN_VALUE / 2;
  private final Map<String, Holder> holdersByName = new HashMap<>();

  private final Long2ObjectMap<Run> runs = new Long2ObjectLinkedOpenHashMap<>();
  final PieceAccount account = new PieceAccount();

  // The runs of which some piece is missing; those of them that need a holder; and that have none.
  private final Set<Run> lacking = new LinkedHashSet<>();
  private final Set<Run> unassigned = new LinkedHashSet<>();
  private final Set<Run> stranded = new LinkedHashSet<>();

  private final Set<Holder> queued = new LinkedHashSet<>();
  private final List<Read> reads = new ArrayList<>();

  /** By range, the copy that its reads wait for; and all that are running, awaited or not. */
  private final Map<Integer, RangeCopy> awaitedCopies = new TreeMap<>();

  private final List<RangeCopy> copies = new ArrayList<>();
  private double usualGapMillis;

  /** {@code suspected} are the peers that this process has been warned of, or has seen fail. */
  public FetchPlanner(
      long job, int band, Contact self, Predicate<String> suspected, RandomGenerator random) {
    this.suspected = suspected;
    this.self = self;
    this.random = random;
    lists = new ListReader(random);
    missed = MissedRuns.newBuilder().setJob(job).setBand(band).build();
  }

  /** What the leader is to be told now, if anything. It may be lost. */
  public @Nullable MissedRuns report(long now) {
    if ((stranded.isEmpty() && missed.getDigestsCount() == 0)
        || now - reportedAt < LEAST_REPORT_GAP_MILLIS) {
      return null;
    }
    List<Long> digests = stranded.stream().limit(MOST_WANTED).map(run -> run.digest).toList();
    if (digests.equals(missed.getDigestsList()) && now - reportedAt < REMINDER_MILLIS) {
      return null;
    }
    reportedAt = now;
    missed = missed.toBuilder().clearDigests().addAllDigests(digests).build();
    return missed;
  }

  public void heard(RunListing news) {
    if (lists.heard(news)) {
      runs.values().forEach(this::settle);
      runs.clear();
      holdersByName.values().forEach(holder -> holder.state = null);
    }
    news.getHoldersList().forEach(this::heard);
  }

  private void heard(HolderNews news) {
    Holder holder = holder(news.getContact());
    holder.contact = news.getContact();
    holder.state = news.getState();
    if (holder.state != HolderNews.State.ANSWERS && !isSelf(holder)) {
      List.copyOf(holder.queue).forEach(this::reassign);
      if (holder.read != null) {
        holder.read.outdated = true;
      }
    }
  }

  /** The requests for pages to make now. To be called along with {@link #plan}. */
  public List<ListReader.Ask> asks(long now) {
    return lists.plan(
        now,
        keepers -> {
          Holder best = null;
          double least = Double.POSITIVE_INFINITY;
          for (Contact keeper : keepers) {
            double cost = cost(holder(keeper), now);
            best = cost < least ? holder(keeper) : best;
            least = Math.min(least, cost);
          }
          requireNonNull(best).known = true;
          return best.contact;
        });
  }

  /** With no pages if the request failed. */
  public void answered(ListReader.Ask ask, ListPages answer, long now) {
    lists.answered(ask, answer, now).forEach(this::learn);
  }

  /** Call it before the range is first {@linkplain #gather named}. */
  public void copyFrom(int range, Contact home) {
    if (account.add(range)) {
      awaitedCopies.put(range, new RangeCopy(range, home));
    }
  }

  /** The copies to start now. To be called just before {@link #plan}. */
  public List<RangeCopy> copies(long now, boolean awaited) {
    List<RangeCopy> started = new ArrayList<>();
    for (RangeCopy copy : List.copyOf(awaitedCopies.values())) {
      if (suspected.test(copy.home.getName()) || copy.lags(now, patienceMillis(awaited), awaited)) {
        stopAwaiting(copy);
      } else if (copy.begin(now)) {
        started.add(copy);
      }
    }
    copies.addAll(started);
    return started;
  }

  public void advanced(RangeCopy copy, long moreBytes, long now) {
    copy.advanced(moreBytes, now);
  }

  public void arrived(RangeCopy copy, long digest) {
    account.copied(digest, copy.range);
  }

  /** Whether or not it brought everything. */
  public void ended(RangeCopy copy) {
    copies.remove(copy);
    stopAwaiting(copy);
  }

  private void stopAwaiting(RangeCopy copy) {
    if (awaitedCopies.remove(copy.range, copy)) {
      account.open(copy.range);
    }
    runs.values().forEach(this::review);
  }

  /** The digests of all that is here of a range, for another home to copy. */
  public long[] gathered(int range) {
    return account.digests(range).sorted().toArray();
  }

  /** Names the ranges to fetch. The pieces of all others are forgotten. */
  public void gather(Set<Integer> ranges) {
    boolean fewer = account.retain(ranges);
    awaitedCopies.keySet().retainAll(ranges);
    boolean more = false;
    for (int range : ranges) {
      if (account.add(range)) {
        account.open(range);
        more = true;
      }
    }
    if (more) {
      runs.values().forEach(this::review);
    } else if (fewer) {
      List.copyOf(lacking).forEach(this::review);
    }
  }

  /** Fetches a range's pieces of some digests afresh, and returns whether it had any such. */
  public boolean drop(int range, LongPredicate spoilt) {
    if (!account.drop(range, spoilt)) {
      return false;
    }
    runs.values().forEach(this::review);
    return true;
  }

  /** The ranges that are gathered, or that a read is still bringing. */
  public Set<Integer> rangesInUse() {
    Set<Integer> ranges = new HashSet<>(account.ranges());
    reads.forEach(read -> read.rangeLists.values().forEach(ranges::addAll));
    copies.forEach(copy -> ranges.add(copy.range));
    return ranges;
  }

  /** Whether the range has its piece of every run of the band. */
  public boolean whole(int range) {
    return lists.complete()
        && account.ranges().contains(range)
        && !awaitedCopies.containsKey(range)
        && lacking.stream().allMatch(run -> account.has(range, run.digest));
  }

  /** The digests of the band's runs. Their order doesn't matter: the merge breaks every tie. */
  public long[] listed() {
    return runs.keySet().toLongArray();
  }

  /**
   * The reads to start now. To be called after any change, and a few times a second.
   *
   * @param awaited whether a reduce is waiting
   */
  public List<Read> plan(long now, boolean awaited) {
    double patience = patienceMillis(awaited);
    for (Read read : reads) {
      if (!read.overtaken && (read.outdated || now - read.advancedAt > patience)) {
        read.overtaken = true;
        suspect(read.from, now);
        giveUp(read);
      }
    }
    for (Run run : stranded) {
      if (run.holder == null && now >= run.retryAt) {
        run.retryAt = Long.MAX_VALUE;
        run.tried.clear();
        unassigned.add(run);
      }
    }
    unassigned.forEach(run -> assign(run, now));
    unassigned.clear();
    List<Read> started = new ArrayList<>();
    long room = MOST_READS - reads.stream().filter(read -> !read.overtaken).count();
    for (Iterator<Holder> next = queued.iterator(); next.hasNext() && started.size() < room; ) {
      Holder holder = next.next();
      if (holder.read == null && !holder.queue.isEmpty()) {
        started.add(start(holder, now));
      }
      if (holder.queue.isEmpty()) {
        next.remove();
      }
    }
    return started;
  }

  private double patienceMillis(boolean awaited) {
    return Math.max(LEAST_PATIENCE_MILLIS, USUAL_GAPS * usualGapMillis) * (awaited ? 1 : LEISURE);
  }

  /** Whether nothing is being fetched or missing, so that only news can give it anything to do. */
  public boolean idle() {
    return reads.isEmpty() && awaitedCopies.isEmpty() && lacking.isEmpty() && lists.idle();
  }

  /** The read has brought a good deal more. */
  public void advanced(Read read, long now) {
    // The longer gaps count most: they are what a read must not be overtaken for.
    double gap = now - read.advancedAt;
    usualGapMillis += (gap - usualGapMillis) / (gap > usualGapMillis ? 8 : 256);
    read.advancedAt = now;
  }

  /** All of the want's pieces are here. */
  public void arrived(Read read, Want want, long now) {
    advanced(read, now);
    account.read(want.digest, read.turn);
    Run run = runs.get(want.digest);
    if (run != null) {
      detach(run);
      run.tried.clear();
      stranded.remove(run);
      review(run);
    }
  }

  /** {@code broken} if the holder as a whole failed. Otherwise it lacks what has not arrived. */
  public void ended(Read read, boolean broken, long now) {
    reads.remove(read);
    read.from.read = null;
    if (broken) {
      suspect(read.from, now);
    }
    giveUp(read);
  }

  private void learn(ListPage page) {
    page.getRevokedList().forEach(this::forget);
    for (ListedShelf shelf : page.getShelvesList()) {
      List<Holder> holders = shelf.getHoldersList().stream().map(this::holder).toList();
      for (int i = 0; i < shelf.getDigestsCount(); i++) {
        learn(new Run(shelf.getDigests(i), shelf.getObjects(i), holders, shelf.getDepots()));
      }
    }
  }

  private void learn(Run run) {
    Run old = runs.get(run.digest);
    Holder asked = old == null ? null : old.holder;
    Read read = asked == null ? null : asked.read;
    boolean wasStranded = stranded.contains(old);
    forget(run.digest);
    runs.put(run.digest, run);
    if (old != null && old.object == run.object) {
      run.tried.addAll(old.tried);
    }
    if (read != null
        && !read.overtaken
        && read.wants.stream().anyMatch(want -> want.digest == run.digest)) {
      run.holder = asked;
      read.outdated |= !run.holders.contains(asked);
    }
    review(run);
    // It is missed until it arrives, however often it is listed.
    if (wasStranded && lacking.contains(run)) {
      run.retryAt = Long.MAX_VALUE;
      stranded.add(run);
    }
  }

  /** It may have a new address. */
  private Holder holder(Contact contact) {
    Holder holder = holdersByName.computeIfAbsent(contact.getName(), _ -> new Holder(contact));
    holder.contact = holder.state == null ? contact : holder.contact;
    return holder;
  }

  private void forget(long digest) {
    Run run = runs.remove(digest);
    if (run != null) {
      settle(run);
    }
  }

  private void review(Run run) {
    if (!account.lacks(run.digest)) {
      settle(run);
      return;
    }
    lacking.add(run);
    if (run.holder == null && !stranded.contains(run)) {
      unassigned.add(run);
    }
  }

  private void settle(Run run) {
    if (lacking.remove(run)) {
      unassigned.remove(run);
      stranded.remove(run);
      if (run.holder != null) {
        run.holder.queue.remove(run);
      }
    }
    run.holder = null;
  }

  private static void detach(Run run) {
    if (run.holder != null) {
      run.holder.queue.remove(run);
      run.holder = null;
    }
  }

  private void assign(Run run, long now) {
    Holder best = null;
    double least = Double.POSITIVE_INFINITY;
    for (int i = 0; i < run.holders.size(); i++) {
      Holder holder = run.holders.get(i);
      if (!run.tried.contains(holder) && mayGive(holder, run)) {
        double cost = cost(holder, now) + (i < run.depots || holder.known ? 0 : 2);
        best = cost < least ? holder : best;
        least = Math.min(least, cost);
      }
    }
    if (best == null) {
      run.retryAt = now + RETRY_MILLIS;
      stranded.add(run);
    } else {
      run.holder = best;
      best.queue.add(run);
      queued.add(best);
    }
  }

  /** A suspect is tried once the leader is being told that the run is missed. */
  private boolean mayGive(Holder holder, Run run) {
    return isSelf(holder)
        || (holder.state != HolderNews.State.ABSENT
            && (holder.state != HolderNews.State.SUSPECTED || stranded.contains(run)));
  }

  private boolean isSelf(Holder holder) {
    return holder.contact.getName().equals(self.getName());
  }

  /** Few reads from few peers are cheapest. Luck keeps all readers from choosing the same ones. */
  private double cost(Holder holder, long now) {
    if (isSelf(holder)) {
      return 0;
    }
    return (now - holder.failedAt < SUSPICION_MILLIS
                || suspected.test(holder.contact.getName())
                || holder.state == HolderNews.State.SUSPECTED
                || (holder.read != null && holder.read.overtaken)
            ? 16
            : 0)
        + distanceCost(holder)
        + (holder.known ? 0 : 2)
        + (holder.queue.isEmpty() ? 1 : 0)
        + random.nextDouble();
  }

  private int distanceCost(Holder holder) {
    int distance = Floors.distance(holder.contact.getFloor(), self.getFloor());
    return distance == 0 ? 0 : 4 + 4 * distance;
  }

  private Read start(Holder holder, long now) {
    var read = new Read(holder, account.lastTurn(), now);
    Iterator<Run> queue = holder.queue.iterator();
    while (queue.hasNext() && read.wants.size() < MOST_RUNS_PER_READ) {
      Run run = queue.next();
      queue.remove();
      List<Integer> missing = account.missing(run.digest);
      if (missing.isEmpty()) {
        // A copy that had been given up has brought it meanwhile.
        run.holder = null;
        settle(run);
      } else {
        List<Integer> shared = read.rangeLists.computeIfAbsent(missing, _ -> missing);
        read.wants.add(new Want(run.digest, run.object, shared));
      }
    }
    holder.read = read;
    holder.known = true;
    reads.add(read);
    return read;
  }

  private void suspect(Holder holder, long now) {
    holder.failedAt = now;
    List.copyOf(holder.queue).forEach(this::reassign);
  }

  private void giveUp(Read read) {
    for (Want want : read.wants) {
      Run run = runs.get(want.digest);
      if (run != null && read.from.equals(run.holder) && !read.from.queue.contains(run)) {
        reassign(run);
      }
    }
  }

  private void reassign(Run run) {
    run.tried.add(requireNonNull(run.holder));
    detach(run);
    unassigned.add(run);
  }
}
