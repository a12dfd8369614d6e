package org.deskfarm.core.jobs.shuffle;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.deskfarm.format.wire.Boundary;

/**
 * A weighted sample of a job's keys, and the boundaries that cut its partitions into even ranges.
 *
 * <p>With thousands of ranges, a sample has too few keys in each to size it. But where groups are
 * hashed to partitions one by one, partitions differ only in their busy keys. So the keys that were
 * drawn once are pooled, and stand for the light keys of every partition.
 */
public final class SampledKeys {
  private static final Comparator<ByteString> ORDER =
      ByteString.unsignedLexicographicalComparator();

  /** The pool is reduced to this many quantiles for each range of a partition. */
  private static final int QUANTILES_PER_RANGE = 12;

  private final int partitions;
  private final boolean hashed;
  private final NavigableMap<Integer, NavigableMap<ByteString, Double>> byPartition =
      new TreeMap<>();
  private final NavigableMap<ByteString, Double> pool = new TreeMap<>(ORDER);
  private double pooledBytes;

  public SampledKeys(int partitions, boolean hashed) {
    this.partitions = partitions;
    this.hashed = hashed && partitions > 1;
  }

  /** The key was drawn, and stands for this many bytes. */
  public void add(Boundary drawn, double bytes) {
    ByteString key = drawn.getKey();
    var own = byPartition.computeIfAbsent(drawn.getPartition(), _ -> new TreeMap<>(ORDER));
    Double earlier = hashed && !own.containsKey(key) ? pool.putIfAbsent(key, bytes) : (Double) 0.0;
    if (earlier == null) {
      pooledBytes += bytes;
    } else {
      pool.remove(key);
      pooledBytes -= earlier;
      own.merge(key, earlier + bytes, Double::sum);
    }
  }

  /** Cuts each partition, between keys, into equal ranges of about {@code share} bytes. */
  public List<Boundary> boundaries(double share) {
    List<Map.Entry<ByteString, Double>> light = lightKeys(share);
    List<Boundary> boundaries = new ArrayList<>();
    for (int partition = 0; partition < partitions; partition++) {
      List<Map.Entry<ByteString, Double>> keys = new ArrayList<>(light);
      keys.addAll(byPartition.getOrDefault(partition, new TreeMap<>()).entrySet());
      keys.sort(Map.Entry.comparingByKey(ORDER));
      for (ByteString cut : cuts(keys, share)) {
        boundaries.add(Boundary.newBuilder().setPartition(partition).setKey(cut).build());
      }
    }
    return boundaries;
  }

  /** One partition's part of the pool, as quantiles. */
  private List<Map.Entry<ByteString, Double>> lightKeys(double share) {
    double step = Math.min(pooledBytes, share * partitions) / QUANTILES_PER_RANGE;
    List<Map.Entry<ByteString, Double>> quantiles = new ArrayList<>();
    ByteString first = ByteString.EMPTY;
    double bytes = 0;
    for (Map.Entry<ByteString, Double> key : pool.entrySet()) {
      first = bytes == 0 ? key.getKey() : first;
      bytes += key.getValue();
      if (bytes >= step) {
        quantiles.add(Map.entry(first, bytes / partitions));
        bytes = 0;
      }
    }
    if (bytes > 0) {
      quantiles.add(Map.entry(first, bytes / partitions));
    }
    return quantiles;
  }

  private static List<ByteString> cuts(List<Map.Entry<ByteString, Double>> keys, double share) {
    double size = 0;
    for (Map.Entry<ByteString, Double> key : keys) {
      size += key.getValue();
    }
    // Rounding up a little keeps every range well under one and a half shares.
    long ranges = (long) (size / share + 0.7);
    List<ByteString> cuts = new ArrayList<>();
    ByteString previous = ByteString.EMPTY;
    double below = 0;
    long passed = 0;
    for (Map.Entry<ByteString, Double> key : keys) {
      long reached = Math.min(ranges - 1, (long) (ranges * (below + key.getValue() / 2) / size));
      if (reached > passed && below > 0 && !key.getKey().equals(previous)) {
        cuts.add(key.getKey());
      }
      passed = Math.max(passed, reached);
      below += key.getValue();
      previous = key.getKey();
    }
    return cuts;
  }
}
