package org.deskfarm.core.store.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.deskfarm.format.wire.GroupFact;

/**
 * Chunks that share parity. Its blocks are numbered with the chunks first, and any {@link #width}
 * of them give all the others.
 */
public final class ParityGroup {
  private final long[] data;
  private final long firstParity;
  private final int parityCount;

  /** The length of each parity object's payload: that of the longest chunk. */
  public final long length;

  /** With fewer copies than this, a chunk is under-replicated. */
  final int fewestCopies;

  /** How many copies each chunk should have. */
  final int copies;

  /** The width that the cluster allowed, if a larger one would have made it wider; else 0. */
  public final int widthLimit;

  ParityGroup(GroupFact fact, ObjectTable table) {
    data = fact.getDataList().stream().mapToLong(Long::longValue).toArray();
    firstParity = fact.getFirstParity();
    parityCount = fact.getParityCount();
    length = fact.getLength();
    boolean logged = fact.getWantedCopies() > 0;
    copies = logged ? fact.getWantedCopies() : copiesOfEarlierRelease(fact, table);
    fewestCopies = logged ? fact.getFewestCopies() : 3;
    widthLimit = fact.getWidthLimit();
  }

  /** Those kept a fourth copy wherever the parity came to no more than 1.75 copies. */
  private static int copiesOfEarlierRelease(GroupFact fact, ObjectTable table) {
    long bytes = fact.getDataList().stream().mapToLong(table::size).sum();
    return fact.getParityCount() * fact.getLength() <= 1.75 * bytes ? 4 : fact.getSizedForCopies();
  }

  /** Unique, and the same on every seat. */
  public long key() {
    return firstParity;
  }

  public int width() {
    return data.length;
  }

  public int parityCount() {
    return parityCount;
  }

  public int blocks() {
    return data.length + parityCount;
  }

  public long id(int block) {
    return block < data.length ? data[block] : firstParity + block - data.length;
  }

  public int block(long id) {
    return IntStream.range(0, blocks()).filter(block -> id(block) == id).findFirst().orElseThrow();
  }

  public LongStream data() {
    return Arrays.stream(data);
  }

  public LongStream parity() {
    return LongStream.range(firstParity, firstParity + parityCount);
  }

  public LongStream all() {
    return LongStream.concat(data(), parity());
  }

  GroupFact.Builder toFact() {
    return GroupFact.newBuilder()
        .addAllData(LongArrayList.wrap(data))
        .setFirstParity(firstParity)
        .setParityCount(parityCount)
        .setLength(length)
        .setWantedCopies(copies)
        .setFewestCopies(fewestCopies)
        .setWidthLimit(widthLimit);
  }
}
