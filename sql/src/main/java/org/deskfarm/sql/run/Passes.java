package org.deskfarm.sql.run;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.SqlFragment;
import org.deskfarm.format.wire.SqlSource;
import org.deskfarm.sql.block.RowBlock;

/**
 * Runs a task's fragments on all their rows at once, and on halves of them wherever DuckDB runs out
 * of memory. It halves the task's units first, which are a map's splits or a reduce's buckets, and
 * then the rows of the divisible source of which it had read most.
 */
public final class Passes {
  /** What a task reads and writes. */
  public interface Work {
    SqlFragment fragment(int unit);

    /** Runs the fragment once, on these units, with each source's rows going through the sieve. */
    void run(int from, int to, Sieve sieve) throws IOException;

    /** About how many bytes each of all the units has. Only one with no rows may have 0. */
    long[] weights() throws IOException;

    long rowsGiven();

    /** Drops all the rows that were given. */
    void startAgain() throws IOException;
  }

  /** Leaves a run its part of a source's rows, which must come in the same order each time. */
  public interface Sieve {
    BlockSource of(int source, BlockSource rows);
  }

  /** A unit can't be divided any further, and doesn't fit. */
  public static final class TooLargeException extends Exception {
    private static final long serialVersionUID = 1;
    public final int unit;

    TooLargeException(int unit) {
      this.unit = unit;
    }
  }

  /** The rows whose places leave this remainder. */
  private record Part(long remainder, long of) {}

  private record Pass(int from, int to, List<Part> parts) {}

  /** If a split's rows don't fit in so many parts, a stepwise cut is likely to be quicker. */
  private static final int USUAL_MOST_PARTS = 32;

  private final Work work;
  private final boolean stepwise;
  private final List<Pass> passes = new ArrayList<>();
  private long[] weights = {};

  public Passes(Work work, boolean stepwise) {
    this.work = work;
    this.stepwise = stepwise;
  }

  /** Adds some units that have one fragment. */
  public void add(int from, int to) {
    int sources = work.fragment(from).getSourcesCount();
    passes.add(new Pass(from, to, Collections.nCopies(sources, new Part(0, 1))));
  }

  /**
   * Runs all that was added.
   *
   * @throws DuckDbException if the statement fails for another reason than memory
   */
  public void run() throws IOException, TooLargeException {
    for (int next = 0; next < passes.size(); ) {
      Pass pass = passes.get(next);
      long before = work.rowsGiven();
      List<Sifted> sources = new ArrayList<>();
      try {
        work.run(
            pass.from,
            pass.to,
            (place, rows) -> {
              sources.add(new Sifted(pass, place, rows));
              return sources.getLast();
            });
        next++;
      } catch (DuckDbException e) {
        if (!e.isOutOfMemory()) {
          throw e;
        }
        passes.addAll(next, halves(passes.remove(next), sources));
        if (work.rowsGiven() > before) {
          work.startAgain();
          next = 0;
        }
      }
    }
  }

  private List<Pass> halves(Pass pass, List<Sifted> sources) throws IOException, TooLargeException {
    int[] units = pass.to - pass.from > 1 ? unitsWithRows(pass) : new int[] {pass.from};
    if (units.length > 1) {
      int middle = middle(units);
      return List.of(
          new Pass(pass.from, middle, pass.parts), new Pass(middle, pass.to, pass.parts));
    }
    int unit = units.length == 0 ? pass.from : units[0];
    int place =
        sources.stream()
            .filter(Sifted::canHalve)
            .max(Comparator.comparingLong(each -> each.bytesGiven))
            .orElseThrow(() -> new TooLargeException(unit))
            .place;
    Part whole = pass.parts.get(place);
    List<Pass> halves = new ArrayList<>();
    for (long remainder : new long[] {whole.remainder, whole.remainder + whole.of}) {
      List<Part> parts = new ArrayList<>(pass.parts);
      parts.set(place, new Part(remainder, 2 * whole.of));
      halves.add(new Pass(unit, unit + 1, parts));
    }
    return halves;
  }

  private int[] unitsWithRows(Pass pass) throws IOException {
    if (weights.length == 0) {
      weights = work.weights();
    }
    return IntStream.range(pass.from, pass.to).filter(unit -> weights[unit] > 0).toArray();
  }

  /** The first unit of the second half, by weight. So two cuts set a heavy one apart. */
  private int middle(int[] units) {
    long excess = Arrays.stream(units).mapToLong(unit -> weights[unit]).sum();
    int at = 0;
    do {
      excess -= 2 * weights[units[at++]];
    } while (at < units.length - 1 && excess > weights[units[at]]);
    return units[at];
  }

  private final class Sifted implements BlockSource {
    private final int place;
    private final Part part;
    private final SqlSource source;
    private final BlockSource rows;
    private final RowBlock all;
    private long rowsSeen;
    private long rowsGiven;
    private long bytesGiven;

    Sifted(Pass pass, int place, BlockSource rows) {
      this.place = place;
      this.rows = rows;
      part = pass.parts.get(place);
      source = work.fragment(pass.from).getSources(place);
      all = RowBlock.of(part.of == 1 ? List.of() : source.getColumnsList());
    }

    boolean canHalve() {
      boolean shared = !source.hasExchange() && !source.getBroadcast();
      return (shared || source.getDivisible())
          && rowsGiven > 1
          && (stepwise || part.of < USUAL_MOST_PARTS);
    }

    @Override
    public boolean next(RowBlock into) throws IOException {
      if (!(part.of == 1 ? rows.next(into) : nextOfPart(into))) {
        return false;
      }
      rowsGiven += into.rows();
      bytesGiven += into.unpackedBytes();
      return true;
    }

    private boolean nextOfPart(RowBlock into) throws IOException {
      into.clear();
      while (into.rows() == 0 && rows.next(all)) {
        long first = rowsSeen;
        rowsSeen += all.rows();
        into.append(
            all,
            IntStream.range(0, all.rows())
                .filter(at -> (first + at) % part.of == part.remainder)
                .toArray());
      }
      return into.rows() > 0;
    }
  }
}
