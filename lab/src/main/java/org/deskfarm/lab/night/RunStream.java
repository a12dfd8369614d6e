package org.deskfarm.lab.night;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.deskfarm.core.transfer.EncodedPages;
import org.deskfarm.format.wire.ListPage;
import org.deskfarm.format.wire.ListPages;
import org.deskfarm.format.wire.ListedShelf;
import org.deskfarm.format.wire.RunListing;
import org.deskfarm.lab.office.Premises;
import org.jspecify.annotations.Nullable;

/**
 * One band's runs, laid end to end in the order in which they are listed. All of the band's homes
 * share it, and each keeps only its place: 100 million pieces are too many to track.
 *
 * <p>A run's holders send it once, to nobody in particular, and a home may have its part of as much
 * as they have sent. A range that is gathered a second time costs only its new home. The links
 * between the two are charged by the mean over the other end, except on two floors, where a band's
 * runs lie on its readers' floor.
 */
final class RunStream {

  /** The stream at some moment: its length, and the sum and count of the runs that count. */
  record Mark(long bytes, long digest, int runs) {}

  static final class Run {
    final long digest;
    final long offset;
    private long object;
    private long size;
    private List<NightPc> holders = List.of();
    private boolean revoked = true;

    /** By the newest listing, which may not have come to it yet. */
    private boolean counted;

    private Run(long digest, long offset) {
      this.digest = digest;
      this.offset = offset;
    }

    /** Whether a home that lacks it has to wait. */
    boolean outOfReach() {
      return !revoked && source() == null;
    }

    @Nullable NightPc source() {
      return holders.stream()
          .filter(holder -> holder.awake() && holder.disk.holds(object))
          .findFirst()
          .orElse(null);
    }
  }

  /** Amounts that go to or from one floor, by {@link Backbone#distance}, and a floor so far off. */
  private static final class ByDistance {
    final double[] amounts = new double[Backbone.DISTANCES];
    final int[] farFloors = new int[Backbone.DISTANCES];

    void add(int distance, int farFloor, double amount) {
      amounts[distance] += amount;
      farFloors[distance] = farFloor;
    }
  }

  static final Mark START = new Mark(0, 0, 0);

  private final Site site;

  private final Map<Long, Run> runs = new LinkedHashMap<>();
  private final RunReach reach;

  /**
   * By the name of a listing, of which each leader has its own, how many pages each list has had.
   */
  private final Map<Long, Map<Integer, Integer>> pages = new HashMap<>();

  private long newestListing;
  private boolean complete;

  // By floor: how many homes it has had, and from where they get their bytes.
  private final Map<String, Home> homesByPc = new HashMap<>();
  private final int[] homesOn;
  private final List<ByDistance> arriving;

  private int homes;
  private long bytes;
  private long digest;
  private int counted;
  private long sentBytes;

  RunStream(Site site) {
    this.site = site;
    reach = new RunReach(site.timeline);
    Premises premises = site.scenario.hardware().premises();
    homesOn = new int[premises.floors()];
    arriving =
        Stream.generate(ByDistance::new)
            .limit(premises.hasOneTrunk() ? 0 : premises.floors())
            .toList();
  }

  /** Some keeper has been sent these. */
  void learn(ListPages more) {
    long listing = more.getName().getListing();
    if (pages.putIfAbsent(listing, new HashMap<>()) == null) {
      begin(listing);
    }
    Map<Integer, Integer> had = requireNonNull(pages.get(listing));
    int known = had.getOrDefault(more.getName().getList(), 0) - more.getFrom();
    if (listing == newestListing && known >= 0 && known < more.getPagesCount()) {
      more.getPagesList().stream().skip(known).map(EncodedPages::decode).forEach(this::learn);
      had.put(more.getName().getList(), more.getFrom() + more.getPagesCount());
    }
  }

  /** Null unless that is the newest listing, and the keepers have been sent all of it. */
  @Nullable Mark asOf(RunListing listing) {
    if (listing.getComplete() && listing.getDigest() == 0) {
      return START;
    } else if (listing.getName() != newestListing || listing.getDigest() != digest) {
      return null;
    }
    if (listing.getComplete() && !complete) {
      complete = true;
      runs.values().forEach(run -> run.revoked = !run.counted);
    }
    return new Mark(bytes, digest, counted);
  }

  /** The runs keep their places, and so the homes what they have. */
  private void begin(long listing) {
    newestListing = listing;
    runs.values().forEach(run -> run.counted = false);
    digest = 0;
    counted = 0;
    complete = false;
  }

  long bytesOf(List<Long> digests) {
    return digests.stream()
        .map(runs::get)
        .filter(Objects::nonNull)
        .mapToLong(run -> run.size)
        .sum();
  }

  long sentBytes() {
    return sentBytes;
  }

  Collection<Run> outOfReach(long from, long to) {
    return reach.outOfReach(from, to);
  }

  private void learn(ListPage page) {
    page.getRevokedList().stream()
        .map(runs::get)
        .filter(Objects::nonNull)
        .forEach(run -> count(run, false));
    for (ListedShelf shelf : page.getShelvesList()) {
      List<NightPc> holders = shelf.getHoldersList().stream().map(site::at).toList();
      for (int i = 0; i < shelf.getDigestsCount(); i++) {
        boolean fresh = !runs.containsKey(shelf.getDigests(i));
        Run run = runs.computeIfAbsent(shelf.getDigests(i), key -> new Run(key, bytes));
        run.object = shelf.getObjects(i);
        run.holders = holders;
        count(run, true);
        reach.listed(run);
        if (fresh) {
          send(run, shelf.getDepots() > 0 ? holders.subList(0, shelf.getDepots()) : holders);
        }
      }
    }
  }

  private void count(Run run, boolean counts) {
    run.revoked = !counts;
    if (run.counted != counts) {
      run.counted = counts;
      digest += counts ? run.digest : -run.digest;
      counted += counts ? 1 : -1;
    }
  }

  /** It was written a moment ago, so it comes from its holders' memory. */
  private void send(Run run, List<NightPc> senders) {
    long size =
        (run.holders.isEmpty() ? site.pcs : run.holders)
            .stream().mapToLong(holder -> holder.disk.size(run.object)).reduce(1, Math::max);
    bytes += size;
    run.size = size;
    var demand = new ResourceDemand();
    for (NightPc holder : senders) {
      site.send(demand, holder, (double) size / senders.size(), site.switched());
    }
    if (!run.holders.isEmpty()) {
      route(demand, run);
    }
    Runnable done = () -> sentBytes += size;
    site.flows.start(demand, done, done);
  }

  void isGatheredBy(NightPc pc, Home home) {
    homesOn[pc.floor]++;
    homes++;
    homesByPc.put(pc.name(), home);
  }

  @Nullable Home homeOn(String pc) {
    return homesByPc.get(pc);
  }

  /** Adds the links that a home's pieces come in by. */
  void bring(ResourceDemand demand, NightPc home, double bytes) {
    for (int distance = 0; distance < Backbone.DISTANCES && !arriving.isEmpty(); distance++) {
      ByDistance from = arriving.get(home.floor);
      site.backbone.enter(
          demand, from.farFloors[distance], home, bytes * from.amounts[distance] / this.bytes);
    }
  }

  /** Each floor's homes read it from their nearest holder. Adds the links that it leaves by. */
  private void route(ResourceDemand demand, Run run) {
    List<ByDistance> leaving = Stream.generate(ByDistance::new).limit(run.holders.size()).toList();
    for (int floor = 0; floor < arriving.size(); floor++) {
      int nearest = 0;
      int least = Backbone.DISTANCES;
      for (int holder = 0; holder < run.holders.size(); holder++) {
        int distance = site.backbone.distance(run.holders.get(holder).floor, floor);
        nearest = distance < least ? holder : nearest;
        least = Math.min(least, distance);
      }
      arriving.get(floor).add(least, run.holders.get(nearest).floor, (double) run.size);
      if (homesOn[floor] > 0) {
        leaving.get(nearest).add(least, floor, (double) run.size * homesOn[floor] / homes);
      }
    }
    for (int holder = 0; holder < run.holders.size(); holder++) {
      ByDistance to = leaving.get(holder);
      for (int distance = 0; distance < Backbone.DISTANCES; distance++) {
        site.backbone.leave(
            demand, run.holders.get(holder), to.farFloors[distance], to.amounts[distance]);
      }
    }
  }
}
