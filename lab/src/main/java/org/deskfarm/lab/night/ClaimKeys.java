package org.deskfarm.lab.night;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.deskfarm.format.KeyRanges;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.Boundary;

/**
 * The keys of the generated claims, as numbers. The busiest policy has 1% of the rows, the next
 * half as many, and so on, each over ten years. All other rows are spread evenly, as are a key's
 * claims.
 */
final class ClaimKeys {
  private static final int BUSY_POLICIES = 200;
  private static final int YEARS = 10;
  static final double BUSIEST_SHARE = 0.01 / YEARS;

  /**
   * Each range's part of the shuffle.
   *
   * @param before by range, the part that all earlier ones have
   * @param ofBusiestKey by range
   * @param unevenness the largest range, over an even share
   */
  record Shares(DoubleList ofRange, DoubleList before, DoubleList ofBusiestKey, double unevenness) {
    /** The part of a range that its busiest key has. */
    double busy(int range) {
      double key = ofBusiestKey.getDouble(range);
      return key == 0 ? 0 : key / ofRange.getDouble(range);
    }

    double of(Band band) {
      int first = band.getFirstRange();
      return before.getDouble(first + band.getRanges()) - before.getDouble(first);
    }
  }

  private final long[] busy;

  /** The part of all rows that each busy key and those before it have. */
  private final double[] upTo;

  ClaimKeys(RandomGenerator random) {
    busy = random.longs(BUSY_POLICIES * YEARS, 0, Long.MAX_VALUE).toArray();
    upTo = IntStream.range(0, busy.length).mapToDouble(ClaimKeys::share).toArray();
    Arrays.parallelPrefix(upTo, Double::sum);
  }

  List<Boundary> sample(int count, int partitions, RandomGenerator random) {
    return random
        .doubles(count)
        .mapToInt(row -> ~Arrays.binarySearch(upTo, row))
        .mapToLong(key -> key >= 0 && key < busy.length ? busy[key] : random.nextLong() >>> 1)
        .mapToObj(key -> place(key, random.nextLong() >>> 1, partitions))
        .sorted(KeyRanges.ORDER)
        .toList();
  }

  Shares shares(int partitions, List<Boundary> boundaries) {
    var ranges = new KeyRanges(partitions, boundaries);
    double even = (1 - upTo[busy.length - 1]) / partitions;
    double[] shares = new double[ranges.count()];
    Arrays.setAll(
        shares,
        range -> even * (position(ranges.end(range), 1) - position(ranges.start(range), 0)));
    double[] busiest = new double[shares.length];
    for (int key = 0; key < busy.length; key++) {
      int first = ranges.at(place(busy[key], 0, partitions));
      int last = ranges.at(place(busy[key], Long.MAX_VALUE, partitions));
      double from = 0;
      for (int range = first; range <= last; range++) {
        double to = range == last ? 1 : field(ranges.end(range), 1);
        shares[range] += share(key) * (to - from);
        busiest[range] = Math.max(busiest[range], share(key) * (to - from));
        from = to;
      }
    }
    double largest = Arrays.stream(shares).max().orElse(0);
    double[] before = new double[shares.length + 1];
    for (int range = 0; range < shares.length; range++) {
      before[range + 1] = before[range] + shares[range];
    }
    return new Shares(
        DoubleList.of(shares),
        DoubleList.of(before),
        DoubleList.of(busiest),
        largest * shares.length);
  }

  private static double share(int key) {
    int policy = 1 + key / YEARS;
    return BUSIEST_SHARE / policy;
  }

  private static Boundary place(long key, long claim, int partitions) {
    return Boundary.newBuilder()
        .setPartition((int) (key % partitions))
        .setKey(
            ByteString.copyFrom(
                ByteBuffer.allocate(2 * Long.BYTES).putLong(key).putLong(claim).array()))
        .setGroupBytes(Long.BYTES)
        .build();
  }

  /** From 0 to 1 within its partition. A partition's edge has no key, and is at {@code edge}. */
  private static double position(Boundary place, double edge) {
    return place.getKey().isEmpty() ? edge : field(place, 0);
  }

  /** Its key or its claim, from 0 to 1. */
  private static double field(Boundary place, int number) {
    return place.getKey().substring(number * Long.BYTES).asReadOnlyByteBuffer().getLong()
        / (double) Long.MAX_VALUE;
  }
}
