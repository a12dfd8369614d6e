package org.deskfarm.engine.shuffle;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.deskfarm.format.KeyRanges;
import org.deskfarm.format.scan.Words;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.Boundary;

/**
 * Finds each record's section. Sections are numbered on through a map's bands, as they are listed,
 * and the number after the last stands for every range that the map drops.
 */
final class Router {
  private final int partitions;
  private final boolean startsWithText;
  private final GroupKey key;

  /** For each partition and then the end, how many boundaries lie in earlier partitions. */
  private final int[] boundariesBefore;

  private final byte[][] boundaries;

  /** Of each boundary. Only where it equals a row's is the whole key looked at. */
  private final long[] prefixes;

  /**
   * Where keys are all numbers: by field, its cell in each boundary. A busy key's rows tie with
   * their boundaries' prefixes, and are compared with these. Empty otherwise.
   */
  private final long[][] cells;

  private final int[] sectionOfRange;
  private final int[] partitionOfSection;

  Router(RecordLayout layout, int partitions, List<Boundary> cuts, List<Band> bands) {
    if (!KeyRanges.valid(partitions, cuts)) {
      throw new IllegalArgumentException("the boundaries are not in order inside the partitions");
    }
    this.partitions = partitions;
    startsWithText = layout.types().getFirst() == RecordLayout.Type.TEXT;
    key = new GroupKey(layout, cuts.stream().anyMatch(Boundary::hasGroupBytes));
    boundariesBefore = new int[partitions + 1];
    // An empty key is below every boundary.
    boundaries = new byte[key.isAlwaysEmpty() ? 0 : cuts.size()][];
    prefixes = new long[boundaries.length];
    for (int i = 0; i < boundaries.length; i++) {
      boundaries[i] = cuts.get(i).getKey().toByteArray();
      long word = ByteBuffer.wrap(Arrays.copyOf(boundaries[i], Long.BYTES)).getLong();
      prefixes[i] = (startsWithText ? upToZero(word) : word) ^ Long.MIN_VALUE;
    }
    cells = key.asNumbers(layout, boundaries);
    cuts.forEach(cut -> boundariesBefore[cut.getPartition() + 1]++);
    for (int partition = 0; partition < partitions; partition++) {
      boundariesBefore[partition + 1] += boundariesBefore[partition];
    }
    partitionOfSection = new int[bands.stream().mapToInt(Band::getRanges).sum()];
    sectionOfRange = new int[partitions + cuts.size()];
    numberSections(bands);
  }

  /** One section that takes every record. */
  static Router undivided(RecordLayout layout) {
    return new Router(layout, 1, List.of(), List.of(Band.newBuilder().setRanges(1).build()));
  }

  int partitions() {
    return partitions;
  }

  int sections() {
    return partitionOfSection.length;
  }

  boolean dropsRanges() {
    return sections() < sectionOfRange.length;
  }

  int partition(int section) {
    return partitionOfSection[section];
  }

  /** Replaces the partitions of some rows by their sections. */
  void route(Rows rows, long[] destinations, int from, int to) {
    for (int row = from; row < to; row++) {
      int partition = (int) destinations[row];
      int first = boundariesBefore[partition];
      int count = boundariesBefore[partition + 1] - first;
      int passed = count == 0 || boundaries.length == 0 ? first : search(rows, row, first, count);
      destinations[row] = sectionOfRange[partition + passed];
    }
  }

  /** The first of some boundaries that is above a row. No branch depends on the prefixes' order. */
  private int search(Rows rows, int row, int first, int count) {
    long prefix = rows.prefix(row);
    if (startsWithText) {
      prefix = upToZero(prefix ^ Long.MIN_VALUE) ^ Long.MIN_VALUE;
    }
    int last = first;
    for (int left = count; left > 1; left -= left >>> 1) {
      last += (left >>> 1) & (Rows.less(prefix, prefixes[last + (left >>> 1)]) - 1);
    }
    if (prefix != prefixes[last]) {
      return last + 1 - Rows.less(prefix, prefixes[last]);
    }
    return cells.length > 0
        ? searchNumbers(rows, row, first, last + 1 - first)
        : searchWholeKeys(key.of(rows, row), first, last + 1);
  }

  private int searchNumbers(Rows rows, int row, int first, int count) {
    int last = first;
    for (int left = count; left > 1; left -= left >>> 1) {
      last += (left >>> 1) & (below(rows, row, last + (left >>> 1)) - 1);
    }
    return last + 1 - below(rows, row, last);
  }

  /** 1 if the row is below the boundary, or else 0. */
  private int below(Rows rows, int row, int boundary) {
    int field = 0;
    while (field < cells.length - 1 && rows.columns[field][row] == cells[field][boundary]) {
      field++;
    }
    return Rows.less(rows.columns[field][row], cells[field][boundary]);
  }

  private int searchWholeKeys(GroupKey whole, int first, int end) {
    int low = first;
    int high = end;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (whole.isBelow(boundaries[middle])) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private void numberSections(List<Band> bands) {
    Arrays.fill(sectionOfRange, sections());
    int section = 0;
    for (Band band : bands) {
      int partition = 0;
      for (int i = 0; i < band.getRanges(); i++) {
        int range = band.getFirstRange() + i;
        if (range < 0 || range >= sectionOfRange.length || sectionOfRange[range] < sections()) {
          throw new IllegalArgumentException("the bands overlap, or lie outside the ranges");
        }
        while (range > partition + boundariesBefore[partition + 1]) {
          partition++;
        }
        partitionOfSection[section] = partition;
        sectionOfRange[range] = section++;
      }
    }
  }

  /** A text and its group key agree as far as their first zero. The word is big-endian. */
  private static long upToZero(long word) {
    int bits = Long.numberOfLeadingZeros(Words.matches(word, 0));
    return bits == Long.SIZE ? word : word & ~(-1L >>> bits);
  }
}
