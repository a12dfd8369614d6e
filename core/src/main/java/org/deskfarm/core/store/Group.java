package org.deskfarm.core.store;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.deskfarm.format.wire.GroupFact;

/**
 * Chunks that share parity. Its blocks are numbered with the chunks first, and any {@link #width}
 * of them give all the others.
 */
final class Group {
  private final long[] data;
  private final long firstParity;
  private final int parityCount;

  /** The length of each parity object's payload: that of the longest chunk. */
  final long length;

  /** The copies of each chunk that its parity was sized for. */
  private final int plannedCopies;

  /** How many copies each chunk should have. It is derived, and no record depends on it. */
  final int copies;

  /** The width that the cluster allowed, if a larger one would have made it wider; else 0. */
  final int widthLimit;

  Group(GroupFact fact, ObjectTable table) {
    data = fact.getDataList().stream().mapToLong(Long::longValue).toArray();
    firstParity = fact.getFirstParity();
    parityCount = fact.getParityCount();
    length = fact.getLength();
    plannedCopies = fact.getCopies();
    double parityShare = (double) parityCount * length / data().map(table::size).sum();
    copies = Math.max(plannedCopies, Layout.copiesBeside(parityShare));
    widthLimit = fact.getWidthLimit();
  }

  /** Unique, and the same on every seat. */
  long key() {
    return firstParity;
  }

  int width() {
    return data.length;
  }

  int parityCount() {
    return parityCount;
  }

  int blocks() {
    return data.length + parityCount;
  }

  long id(int block) {
    return block < data.length ? data[block] : firstParity + block - data.length;
  }

  int block(long id) {
    return IntStream.range(0, blocks()).filter(block -> id(block) == id).findFirst().orElseThrow();
  }

  LongStream data() {
    return Arrays.stream(data);
  }

  LongStream parity() {
    return LongStream.range(firstParity, firstParity + parityCount);
  }

  LongStream all() {
    return LongStream.concat(data(), parity());
  }

  GroupFact.Builder toFact() {
    return GroupFact.newBuilder()
        .addAllData(LongArrayList.wrap(data))
        .setFirstParity(firstParity)
        .setParityCount(parityCount)
        .setLength(length)
        .setCopies(plannedCopies)
        .setWidthLimit(widthLimit);
  }
}
