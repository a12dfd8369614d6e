package org.deskfarm.engine.shuffle;

import java.util.Arrays;

/**
 * Cuts each of a map's sections into slices of rising keys, where a whole section would be too
 * large to sort in the cache. A piece is then its sorted slices, end to end. The cuts come from the
 * first batch; if that misleads, slices are uneven, and nothing worse.
 */
final class Slices {
  private static final int SAMPLED_PER_SLICE = 16;
  private static final int LONGEST_COMMON_BYTES = 64;
  private static final int SLICE_BYTES = 256 << 10;

  /** A power of two. */
  final int perSection;

  private final int sections;

  /** So many of each section's slices get rows. */
  private int used;

  /** For each slice, the least digit that its rows have. Empty before the first batch. */
  private long[] limits = {};

  /** What the first batch's keys all start with, if they are texts. A digit is what follows. */
  private byte[] common = {};

  private int[] places = {};

  Slices(int sections, int mostSlices) {
    this.sections = sections;
    perSection = Integer.highestOneBit(Math.max(1, mostSlices / sections));
    used = perSection;
  }

  int count() {
    return sections * perSection;
  }

  /** Says about how much is to come, if that is known before the first batch. */
  void expect(long bytes) {
    if (limits.length == 0) {
      used = Integer.highestOneBit(Math.clamp(bytes / sections / SLICE_BYTES, 1, perSection));
    }
  }

  /** Replaces rows' sections by their slices. The number after the last still stands for none. */
  void refine(Rows rows, long[] rowSections) {
    if (perSection == 1) {
      return;
    }
    if (limits.length == 0 && rows.isText[0]) {
      findCommon(rows);
    }
    long[] digits = rows.isText[0] && used > 1 ? textDigits(rows) : rows.columns[0];
    if (limits.length == 0) {
      chooseLimits(digits, rowSections, rows.size);
    }
    places = places.length < rows.size ? new int[rows.capacity()] : places;
    for (int row = 0; row < rows.size; row++) {
      places[row] = (int) rowSections[row] * perSection;
    }
    BatchSearch.narrow(limits, used, digits, 0, rows.size, places);
    for (int row = 0; row < rows.size; row++) {
      rowSections[row] = Math.min(places[row], count());
    }
  }

  private void findCommon(Rows rows) {
    int first = Rows.offset(rows.cell(0, 0));
    int length = Math.min(Rows.length(rows.cell(0, 0)), LONGEST_COMMON_BYTES);
    for (int row = 1; row < rows.size && length > 0; row++) {
      int start = Rows.offset(rows.cell(row, 0));
      int end = start + Math.min(length, Rows.length(rows.cell(row, 0)));
      int differs = Arrays.mismatch(rows.text, first, first + length, rows.text, start, end);
      length = differs < 0 ? length : differs;
    }
    common = Arrays.copyOfRange(rows.text, first, first + length);
  }

  /** Numbers that never fall as the rows rise. */
  private long[] textDigits(Rows rows) {
    long[] cells = rows.columns[0];
    long[] digits = rows.spareColumn();
    int skipped = common.length;
    for (int row = 0; row < rows.size; row++) {
      int start = Rows.offset(cells[row]);
      int length = Rows.length(cells[row]);
      int end = start + Math.min(skipped, length);
      int order =
          skipped == 0 ? 0 : Arrays.compareUnsigned(rows.text, start, end, common, 0, skipped);
      digits[row] =
          order == 0
              ? rows.word(end, length - skipped) ^ Long.MIN_VALUE
              : order < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    return digits;
  }

  private void chooseLimits(long[] digits, long[] rowSections, int count) {
    limits = new long[count() + perSection];
    Arrays.fill(limits, Long.MAX_VALUE);
    var bySection = new CountingSort();
    bySection.sort(rowSections, count, 0, sections + 1);
    for (int section = 0; section < sections; section++) {
      int start = bySection.start(section);
      int size = bySection.end(section) - start;
      long[] sample = new long[Math.min(size, SAMPLED_PER_SLICE * used)];
      for (int i = 0; i < sample.length; i++) {
        sample[i] = digits[bySection.order[start + (int) ((long) i * size / sample.length)]];
      }
      Arrays.sort(sample);
      // Each slice starts a block, which a few rows wouldn't repay.
      int cut = Math.min(used, sample.length / 2);
      for (int slice = 0; slice < cut; slice++) {
        limits[section * perSection + slice] = sample[slice * sample.length / cut];
      }
    }
  }
}
