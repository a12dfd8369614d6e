package org.deskfarm.engine.shuffle;

import org.deskfarm.format.column.Bits;

/**
 * Chooses records' partitions, in the same way on every PC.
 *
 * <p>A leading number's low bits are left out of the hash, and added to its result. The partition
 * then implies those bits, so a piece doesn't store them. With a plain hash, the gaps between a
 * piece's keys would each be longer by that much: nine bits of a record, with 512 partitions.
 */
final class Partitioner {
  final int partitionFields;
  private final int partitions;

  /** How many low bits of the first field a partition implies. */
  private final int impliedBits;

  private final long lowBits;

  Partitioner(RecordLayout layout, int partitions) {
    this.partitions = partitions;
    partitionFields = layout.partitionFields();
    boolean leadingNumber =
        partitionFields > 0 && layout.types().getFirst() == RecordLayout.Type.NUMBER;
    impliedBits = leadingNumber ? Bits.length(partitions) - 1 : 0;
    lowBits = (1L << impliedBits) - 1;
  }

  /**
   * Writes the partitions of some rows into the same places of an array.
   *
   * @param hashes the rows' {@link RowHash}es as far as the partition fields go
   */
  void choose(Rows rows, long[] hashes, int from, int to, long[] chosen) {
    if (impliedBits == 0) {
      System.arraycopy(hashes, from, chosen, from, to - from);
      finish(chosen, from, to);
    } else {
      hash(rows, from, to, impliedBits, chosen);
    }
    long[] first = rows.columns[0];
    for (int row = from; row < to; row++) {
      long beyond = scaled(chosen[row]) + (first[row] & lowBits) - partitions;
      chosen[row] = beyond + (partitions & (beyond >> 63));
    }
  }

  /** The first field of all the rows, as a piece stores it: in {@code spare} if it is changed. */
  long[] shorten(Rows rows, long[] spare) {
    long[] first = rows.columns[0];
    if (impliedBits == 0) {
      return first;
    }
    for (int row = 0; row < rows.size; row++) {
      spare[row] = first[row] >> impliedBits;
    }
    return spare;
  }

  /** Undoes {@link #shorten} for some rows of a partition. */
  void restore(Rows rows, int from, int to, int partition) {
    if (impliedBits > 0) {
      long[] hashes = rows.spareColumn();
      hash(rows, from, to, 0, hashes);
      long[] first = rows.columns[0];
      for (int row = from; row < to; row++) {
        long low = partition - scaled(hashes[row]);
        first[row] = first[row] << impliedBits | (low + (partitions & (low >> 63)));
      }
    }
  }

  private void hash(Rows rows, int from, int to, int shift, long[] hashes) {
    RowHash.start(hashes, rows.columns[0], shift, from, to);
    RowHash.extend(hashes, rows, from, to, 1, partitionFields);
    finish(hashes, from, to);
  }

  /** A loop of its own, since a longer one gets no vectors. */
  private static void finish(long[] hashes, int from, int to) {
    for (int row = from; row < to; row++) {
      hashes[row] = RowHash.finish(hashes[row]);
    }
  }

  private long scaled(long hash) {
    return ((hash >>> 32) * partitions) >>> 32;
  }
}
