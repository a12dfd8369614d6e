package org.deskfarm.engine.shuffle;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Deals a batch that is too large for the cache into lots that fit it, whose keys rise from lot to
 * lot. Dealing reads and writes memory in order, where sorting the batch itself would miss the
 * cache for every cell.
 */
final class BatchDealer {
  private static final int LOT_ROWS = 2048;

  /** The processor keeps up with only so many places that are written in turn. */
  private static final int MOST_LOTS = 128;

  private static final int DRAWS_PER_LOT = 8;

  /** The lots, end to end. They share the text of the rows that were dealt. */
  private final Rows dealt;

  private int[] ends = {};
  private int[] places = {};

  BatchDealer(Rows dealt) {
    this.dealt = dealt;
  }

  int lots() {
    return ends.length;
  }

  int start(int lot) {
    return lot == 0 ? 0 : ends[lot - 1];
  }

  /** Deals the first {@code count} rows that {@code listed} has. */
  void deal(Rows source, long[] prefixes, int[] listed, int count) {
    ends = new int[Integer.highestOneBit(Math.clamp(count / LOT_ROWS, 1, MOST_LOTS))];
    dealt.size = 0;
    dealt.reserveRows(count);
    places = places.length < count ? new int[dealt.capacity()] : places;
    Arrays.fill(places, 0, count, 0);
    if (lots() > 1) {
      long[] digits = dealt.spareColumn();
      loadDigits(source, prefixes, listed, count, digits);
      long[] drawn = draw(digits, count);
      for (int step = lots() / 2; step > 0; step /= 2) {
        halve(digits, drawn, step, places, count);
      }
    }
    countLots(count);
    numberPlaces(count);
    for (int field = 0; field < source.width; field++) {
      move(source.columns[field], listed, places, count, dealt.columns[field]);
    }
    dealt.text = source.text;
    dealt.size = count;
  }

  /** The rows' prefixes; or within one busy key, the first later number in which they differ. */
  private static void loadDigits(
      Rows source, long[] prefixes, int[] listed, int count, long[] digits) {
    Rows.gather(prefixes, listed, 0, count, digits);
    for (int field = 1;
        field < source.width
            && !source.isText[0]
            && !source.isText[field]
            && Arrays.equals(digits, 0, count - 1, digits, 1, count);
        field++) {
      Rows.gather(source.columns[field], listed, 0, count, digits);
    }
  }

  /** Each lot's least digit. */
  private long[] draw(long[] digits, int count) {
    int draws = lots() * DRAWS_PER_LOT;
    long[] drawn =
        IntStream.range(0, draws)
            .mapToLong(i -> digits[(int) ((long) i * count / draws)])
            .sorted()
            .toArray();
    return IntStream.range(0, lots()).mapToLong(lot -> drawn[lot * DRAWS_PER_LOT]).toArray();
  }

  /** One step of every row's binary search for its lot. */
  private static void halve(long[] digits, long[] least, int step, int[] lots, int count) {
    for (int i = 0; i < count; i++) {
      lots[i] += step & (Rows.less(digits[i], least[lots[i] + step]) - 1);
    }
  }

  /** Leaves each lot's end at its start. */
  private void countLots(int count) {
    for (int i = 0; i < count; i++) {
      ends[places[i]]++;
    }
    for (int lot = 0, start = 0; lot < ends.length; lot++) {
      int size = ends[lot];
      ends[lot] = start;
      start += size;
    }
  }

  private void numberPlaces(int count) {
    for (int i = 0; i < count; i++) {
      places[i] = ends[places[i]]++;
    }
  }

  private static void move(long[] from, int[] listed, int[] places, int count, long[] to) {
    for (int i = 0; i < count; i++) {
      to[places[i]] = from[listed[i]];
    }
  }
}
