package org.deskfarm.core.jobs.shuffle;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.roster.Session;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Edition;
import org.deskfarm.format.wire.ListMapOutputs;
import org.deskfarm.format.wire.ListedRun;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.MapOutputs;
import org.deskfarm.format.wire.Winner;

/**
 * Tells the peers that gather one band where its runs are, and which of their holders have left.
 * The news comes in editions, each encoded once for all readers, and a reader only keeps a cursor.
 * The more readers there are, the rarer the editions, so that each fetches many pieces from a
 * holder at once. A new leader, or a retry, starts a new feed.
 */
final class MapOutputFeed {
  private static final long EDITION_MILLIS_PER_READER = 2;

  /** An edition waits for this much, which makes each read from a holder 100 kB or more. */
  private static final long EDITION_BYTES_PER_READER = 4_000_000;

  /** Once reduces wait for it, news is never held back for longer. */
  private static final long URGENT_MILLIS = 200;

  private static final long USUAL_HOLD_MILLIS = 1_000;

  /** A reader that lacks nothing asks no more often than editions come, up to this. */
  private static final long LONGEST_HOLD_MILLIS = 5_000;

  private static final int MOST_RUNS_PER_EDITION = 10_000;
  private static final int MOST_ANSWER_BYTES = 1 << 20;

  /** A run, and the holders that were last named for it. */
  private record Listing(Winner map, MapOutput run, Set<String> holders) {}

  private record Reader(
      String name, ListMapOutputs request, long deadline, Consumer<MapOutputs> answer) {}

  private final LoggedJob job;
  private final SchedulerContext context;
  private final int band;

  /** A retry has a new lease, so a reader that slept through it doesn't keep its old cursor. */
  private final long name;

  private final List<ByteString> editions = new ArrayList<>();
  private final Map<Long, Listing> listings = new HashMap<>();
  private final Map<Long, Listing> byObject = new HashMap<>();
  private final LongSet noted = new LongOpenHashSet();
  private final Set<Long> unpublished = new LinkedHashSet<>();
  private final Map<String, Integer> numbers = new HashMap<>();
  private final Set<String> away = new LinkedHashSet<>();
  private final Set<String> silent = new HashSet<>();
  private final Edition.Builder draft = Edition.newBuilder();
  private final List<Reader> waiting = new ArrayList<>();
  private final FeedFanOut fanOut = new FeedFanOut(this::answers);
  private boolean complete;
  private boolean corrections;
  private long newBytes;
  private long allBytes;
  private long publishedAt = Long.MIN_VALUE / 2;

  MapOutputFeed(LoggedJob job, SchedulerContext context, int band) {
    this.job = job;
    this.context = context;
    this.band = band;
    name = context.mark + job.leaseOf(context.mark);
    job.winners.maps().forEach(this::entered);
  }

  void entered(Winner map) {
    for (MapOutput run : runs(map)) {
      var listing = new Listing(map, run, new HashSet<>());
      listings.put(run.getDigest(), listing);
      byObject.put(run.getObject().getId(), listing);
      unpublished.add(run.getDigest());
      newBytes += run.getObject().getSize();
      allBytes += run.getObject().getSize();
    }
  }

  void ousted(Winner map) {
    for (MapOutput run : runs(map)) {
      listings.remove(run.getDigest());
      byObject.remove(run.getObject().getId());
      unpublished.remove(run.getDigest());
      draft.addRevoked(run.getDigest());
      corrections = true;
    }
  }

  void left(String peer) {
    Integer number = numbers.get(peer);
    if (number != null && away.add(peer)) {
      draft.addDeparted(number);
      corrections = true;
      relistRunsOn(peer);
    }
  }

  /** Renewal has moved them, and a new home would otherwise have to ask for each. */
  private void relistRunsOn(String peer) {
    context
        .store
        .taskOutputsOn(peer)
        .mapToObj(byObject::get)
        .filter(listing -> listing != null && !listing.holders.isEmpty())
        .filter(listing -> listing.holders.stream().allMatch(this::awayOrSilent))
        .mapToLong(listing -> listing.run.getDigest())
        .sorted()
        .forEach(unpublished::add);
  }

  private boolean awayOrSilent(String holder) {
    return away.contains(holder) || silent.contains(holder);
  }

  private void reviewSilence() {
    for (Session peer : context.sessionManager.present()) {
      if (!peer.silent(context.now())) {
        silent.remove(peer.name());
      } else if (numbers.containsKey(peer.name()) && silent.add(peer.name())) {
        relistRunsOn(peer.name());
      }
    }
  }

  /**
   * Takes in the runs that a reader could not fetch, and returns their maps. Hundreds of readers
   * want the same, so those that a trusted one has named since the last tick are left out.
   */
  List<Winner> noteWanted(ListMapOutputs request, boolean trusted) {
    List<Winner> maps = new ArrayList<>();
    for (int i = 0; i < request.getWantedCount(); i++) {
      long digest = request.getWanted(i);
      if (trusted ? !noted.add(digest) : noted.contains(digest)) {
        continue;
      }
      Listing listing = listings.get(digest);
      if (listing != null) {
        maps.add(listing.map);
        if (context.store.presentHolders(listing.run.getObject().getId()).stream()
            .anyMatch(holder -> !listing.holders.contains(holder.name()))) {
          unpublished.add(digest);
          corrections = true;
        }
      }
    }
    return maps;
  }

  /** The objects of those runs. */
  List<Long> wantedObjects(ListMapOutputs request) {
    var objects = new LongArrayList(request.getWantedCount());
    for (int i = 0; i < request.getWantedCount(); i++) {
      Listing listing = listings.get(request.getWanted(i));
      if (listing != null) {
        objects.add(listing.run.getObject().getId());
      }
    }
    return objects;
  }

  /** Answers when there is news. A reader that may lack something soon asks again sooner. */
  void ask(String peer, ListMapOutputs request, boolean anyLost, Consumer<MapOutputs> answer) {
    boolean wants = request.getWantedCount() > 0;
    long hold =
        Math.clamp(
            gapMillis(),
            anyLost || wants ? URGENT_MILLIS : USUAL_HOLD_MILLIS,
            wants ? USUAL_HOLD_MILLIS : LONGEST_HOLD_MILLIS);
    var reader = new Reader(peer, request, context.now() + hold, answer);
    publishIfDue();
    if (!answered(reader)) {
      waiting.add(reader);
    }
  }

  void tick() {
    noted.clear();
    if (context.store.storming()) {
      reviewSilence();
    } else {
      silent.clear();
    }
    for (String name : List.copyOf(away)) {
      Session back = context.sessionManager.session(name);
      if (back != null && context.store.reconciled(back)) {
        number(back);
        corrections = true;
      }
    }
    publishIfDue();
    waiting.removeIf(this::answered);
  }

  /** The last edition is never held back, since every reduce waits for it. */
  void publishIfDue() {
    boolean tiled = job.winners.mapsComplete(band);
    long gap = tiled ? Math.min(gapMillis(), URGENT_MILLIS) : gapMillis();
    boolean runsDue =
        !unpublished.isEmpty()
            && (tiled || worthAnEdition(newBytes, allBytes, job.winners.mapped(band), readers()));
    if (tiled != complete || (context.now() - publishedAt >= gap && (runsDue || corrections))) {
      do {
        publish();
      } while (!unpublished.isEmpty());
      complete = tiled;
      corrections = false;
      newBytes = 0;
      publishedAt = context.now();
      waiting.removeIf(this::answered);
    }
  }

  /**
   * Editions shrink towards the end, so that little is left to fetch once the maps are done.
   *
   * @param mapped the part of the input that {@code allBytes} came from
   */
  static boolean worthAnEdition(long newBytes, long allBytes, double mapped, int readers) {
    return newBytes >= EDITION_BYTES_PER_READER * readers
        || newBytes * mapped >= allBytes * (1 - mapped);
  }

  private void publish() {
    Iterator<Long> digests = unpublished.iterator();
    while (digests.hasNext() && draft.getRunsCount() < MOST_RUNS_PER_EDITION) {
      Listing listing = requireNonNull(listings.get(digests.next()));
      digests.remove();
      long object = listing.run.getObject().getId();
      // Readers keep to depots, which spares connections, unless they have tried those in vain.
      List<Session> holders = context.store.depotHolders(object);
      if (holders.stream()
          .allMatch(each -> listing.holders.contains(each.name()) || each.quiet(context.now()))) {
        holders = context.store.presentHolders(object);
      }
      listing.holders.clear();
      holders.forEach(holder -> listing.holders.add(holder.name()));
      draft.addRuns(
          ListedRun.newBuilder()
              .setDigest(listing.run.getDigest())
              .setObject(object)
              .addAllHolders(holders.stream().map(this::number).toList()));
    }
    editions.add(draft.build().toByteString());
    draft.clear();
  }

  /** A peer is announced when it is first named, and when it is back, perhaps at a new address. */
  private int number(Session peer) {
    boolean known = numbers.containsKey(peer.name());
    int number = numbers.computeIfAbsent(peer.name(), _ -> numbers.size());
    if (away.remove(peer.name()) || !known) {
      draft.addPeersBuilder().setNumber(number).setContact(peer.info().getContact());
    }
    return number;
  }

  private boolean answered(Reader reader) {
    ListMapOutputs request = reader.request;
    int next = request.getFeed() == name ? Math.clamp(request.getFrom(), 0, editions.size()) : 0;
    if (next == editions.size() && context.now() < reader.deadline) {
      return false;
    }
    var answer = MapOutputs.newBuilder().setFeed(name);
    for (long bytes = 0; next < editions.size() && bytes < MOST_ANSWER_BYTES; next++) {
      answer.addEditions(editions.get(next));
      bytes += editions.get(next).size();
    }
    Session session = context.sessionManager.session(reader.name);
    if (session != null && answer.getEditionsCount() > 0) {
      int from = next - answer.getEditionsCount();
      Contact contact = session.info().getContact();
      fanOut.share(answer, from, contact, request.getFirstHand(), readers(), context.now());
    }
    reader.answer.accept(answer.setComplete(complete && next == editions.size()).build());
    return true;
  }

  private boolean answers(String peer) {
    Session session = context.sessionManager.session(peer);
    return session != null && !session.quiet(context.now());
  }

  private List<MapOutput> runs(Winner map) {
    return map.getOutput().getRunsList().stream().filter(run -> run.getBand() == band).toList();
  }

  private int readers() {
    int homes = Math.min(context.workers().size(), context.slots()) / job.shuffle.bands().size();
    return Math.min(homes, job.shuffle.bands().get(band).getRanges());
  }

  private long gapMillis() {
    return EDITION_MILLIS_PER_READER * readers();
  }
}
