package org.deskfarm.core.transfer;

import static org.deskfarm.format.Replication.COPIES;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Depot;
import org.deskfarm.format.wire.DepotList;
import org.deskfarm.format.wire.Place;
import org.jspecify.annotations.Nullable;

/**
 * Where a writer stores its runs, without asking anybody. The leader has given it a few depots for
 * each job and floor. A shelf is the runs that go to one set of them. The writer opens another when
 * that is full, when a holder fails, or when others would be much quicker (journal/shelves.md).
 */
public final class Shelves {
  /** Such runs fill the uplinks, so two of their three copies lie on one switch. */
  public static final long LARGE_RUN_BYTES = 60_000_000;

  private static final int MOST_RUNS = 16;
  private static final long MOST_BYTES = 50_000_000;

  /** What is expected of a depot that has not been tried lately: an idle disk and port. */
  private static final double BEST_MILLIS_PER_MB = 10;

  /** A write's time says little after this, or after a few times its own length. */
  private static final long MEMORY_MILLIS = 3_000;

  private static final int MEMORY_WRITES = 4;

  /** Waits that differ by less than this are as good as each other. */
  private static final double NOISE_MILLIS = 50;

  // A depot with such a flaw is taken only if the others would take so many times as long.
  private static final double OFF_THE_SHELF = 1.5;
  private static final double PARTNER_ON_A_USED_SWITCH = 1.25;
  private static final double UNPAIRED = 3;
  private static final double ON_THE_WRONG_SWITCH = 4;
  private static final double FAILED_LATELY = 10;
  private static final double TWICE_UP_THE_UPLINK = 20;
  private static final double NOT_A_DEPOT = 30;
  private static final double ALL_ON_ONE_SWITCH = 1_000;
  private static final double ON_ANOTHER_FLOOR = 10_000;

  private record Key(long job, String floor) {}

  private static final class Shelf {
    /** How many were filled before it. Each begins further on in the list. */
    int number;

    List<String> holders = List.of();
    int runs;
    long bytes;

    boolean isFull() {
      return runs >= MOST_RUNS || bytes >= MOST_BYTES;
    }

    void open(List<String> newHolders) {
      holders = newHolders;
      runs = 0;
      bytes = 0;
    }

    void add(List<String> holdersOfRun, long size) {
      if (!holders.containsAll(holdersOfRun)) {
        open(holdersOfRun);
      }
      runs++;
      bytes += size;
    }
  }

  private record Stock(DepotList list, Shelf shelf) {}

  private record Pace(double millisPerMegabyte, long until) {}

  /** A run on its way to some depots. */
  final class Write {
    private final List<String> targets;
    private final double megabytes;
    private final long beganAt = clock.getAsLong();

    private Write(List<Contact> targets, long size) {
      this.targets = targets.stream().map(Contact::getName).toList();
      megabytes = megabytes(size);
    }
  }

  private final LongSupplier clock;
  private final Suspects suspects;
  private final Map<Key, Stock> stocks = new HashMap<>();
  private final Map<String, Pace> paces = new HashMap<>();
  private final List<Write> writes = new ArrayList<>();

  Shelves(LongSupplier clock, Suspects suspects) {
    this.clock = clock;
    this.suspects = suspects;
  }

  /** Replaces any earlier list for that job and floor. */
  public synchronized void use(DepotList list) {
    var key = new Key(list.getJob(), list.getFloor());
    Stock old = stocks.get(key);
    stocks.put(key, new Stock(list, old == null ? new Shelf() : old.shelf));

    paces.values().removeIf(pace -> pace.until < clock.getAsLong());
  }

  synchronized void forget(long job) {
    stocks.keySet().removeIf(key -> key.job == job);
  }

  /**
   * The depots that complete a run's copies, each on a machine of its own, in the order in which to
   * pass the bytes on. Null if the list has too few that are left, or there is none.
   */
  synchronized @Nullable List<Contact> complete(
      Place wish, long size, List<String> holders, Predicate<String> failed) {
    Stock stock = stocks.get(new Key(wish.getJob(), wish.getFloor()));
    if (stock == null) {
      return null;
    }
    DepotList list = stock.list;
    List<Depot> chosen = new ArrayList<>();
    if (holders.contains(name(list.getWriter()))) {
      chosen.add(list.getWriter());
    }
    list.getDepotsList().stream().filter(each -> holders.contains(name(each))).forEach(chosen::add);
    if (chosen.size() < holders.size()) {
      // Nothing is known here of where the other holders are.
      return null;
    }
    Shelf shelf = stock.shelf;
    if (shelf.isFull()) {
      shelf.number++;
      shelf.open(List.of());
    }
    List<Depot> open = new ArrayList<>(list.getDepotsList());
    Collections.rotate(open, -2 * shelf.number);
    open.removeIf(
        each -> each.getRoom() <= size || failed.test(name(each)) || suspects.contains(name(each)));
    while (chosen.size() < COPIES) {
      open.removeIf(each -> chosen.stream().anyMatch(any -> any.getMachine() == each.getMachine()));
      Depot best = null;
      double least = Double.POSITIVE_INFINITY;
      // When all depots are busy, so is the office. Other peers would only add connections.
      double spareMillis =
          open.stream()
              .filter(each -> each.getPair() != 0)
              .mapToDouble(each -> waitMillis(each, size))
              .max()
              .orElse(0);
      for (Depot depot : open) {
        double millis = Math.max(waitMillis(depot, size), depot.getPair() == 0 ? spareMillis : 0);
        double cost = (NOISE_MILLIS + millis) * flaws(depot, chosen, open, stock, size);
        best = cost < least ? depot : best;
        least = Math.min(least, cost);
      }
      // The leader may know of more on other switches, if those of the list have failed.
      Predicate<Depot> elsewhere = each -> SwitchFit.of(each, chosen, size) != SwitchFit.ALL_ON_ONE;
      if (best == null
          || (open.stream().noneMatch(elsewhere)
              && list.getDepotsList().stream().anyMatch(elsewhere))) {
        return null;
      }
      chosen.add(best);
    }
    shelf.add(chosen.stream().map(Shelves::name).toList(), size);
    return chosen.stream().skip(holders.size()).map(Depot::getContact).toList();
  }

  synchronized Write began(List<Contact> targets, long size) {
    var write = new Write(targets, size);
    writes.add(write);
    return write;
  }

  /** {@code whole}: every target has its copy. A chain is as slow as its slowest. */
  synchronized void ended(Write write, boolean whole) {
    writes.remove(write);
    if (!whole) {
      return;
    }
    long now = clock.getAsLong();
    long millis = now - write.beganAt;
    double pace = millis / write.megabytes;
    for (String target : write.targets) {
      Pace old = paces.get(target);
      double mean = old == null || old.until < now ? pace : (old.millisPerMegabyte + pace) / 2;
      paces.put(target, new Pace(mean, now + Math.max(MEMORY_MILLIS, MEMORY_WRITES * millis)));
    }
  }

  /** Until it would have this run too, by this writer's own writes. */
  private double waitMillis(Depot depot, long size) {
    long now = clock.getAsLong();
    Pace known = paces.get(name(depot));
    double pace = known == null || known.until < now ? untriedPace(size) : known.millisPerMegabyte;
    double queued = megabytes(size);
    for (Write write : writes) {
      if (write.targets.contains(name(depot))) {
        pace = Math.max(pace, (now - write.beganAt) / write.megabytes);
        queued += write.megabytes;
      }
    }
    return Math.max(pace, BEST_MILLIS_PER_MB) * queued;
  }

  /**
   * Large runs wait mostly for their writer's own uplink, and so would be no quicker anywhere else
   * than its quickest have been.
   */
  private double untriedPace(long size) {
    long now = clock.getAsLong();
    return size < LARGE_RUN_BYTES
        ? 0
        : DoubleStream.concat(
                paces.values().stream()
                    .filter(pace -> pace.until >= now)
                    .mapToDouble(Pace::millisPerMegabyte),
                writes.stream()
                    .mapToDouble(write -> (now - write.beganAt) / write.megabytes)
                    .max()
                    .stream())
            .min()
            .orElse(0);
  }

  private double flaws(Depot depot, List<Depot> chosen, List<Depot> open, Stock stock, long size) {

    boolean large = size >= LARGE_RUN_BYTES;
    double flaws =
        switch (SwitchFit.of(depot, chosen, size)) {
              case RIGHT -> 1;
              case WRONG -> large && chosen.size() == 1 ? TWICE_UP_THE_UPLINK : ON_THE_WRONG_SWITCH;
              case ALL_ON_ONE -> ALL_ON_ONE_SWITCH;
            }
            * (stock.shelf.holders.contains(name(depot)) ? 1 : OFF_THE_SHELF)
            * (suspects.remembers(name(depot)) ? FAILED_LATELY : 1)
            * (1
                + ON_ANOTHER_FLOOR
                    * Floors.distance(stock.list.getFloor(), depot.getContact().getFloor()));
    if (large || chosen.stream().anyMatch(any -> arePartners(any, depot))) {
      return flaws;
    } else if (depot.getPair() == 0) {
      return flaws * NOT_A_DEPOT;
    }
    // A reader then needs a connection to only one of each pair.
    Depot partner = open.stream().filter(any -> arePartners(any, depot)).findAny().orElse(null);
    return flaws
        * (partner == null || chosen.stream().anyMatch(any -> any.getPair() != 0)
            ? UNPAIRED
            : SwitchFit.of(partner, chosen, size) != SwitchFit.RIGHT
                ? PARTNER_ON_A_USED_SWITCH
                : 1);
  }

  private static boolean arePartners(Depot one, Depot other) {
    return one.getPair() != 0 && one.getPair() == other.getPair() && !name(one).equals(name(other));
  }

  private static String name(Depot depot) {
    return depot.getContact().getName();
  }

  /** Each write counts as a megabyte more, for its sync. */
  private static double megabytes(long size) {
    return 1 + size / 1e6;
  }
}
