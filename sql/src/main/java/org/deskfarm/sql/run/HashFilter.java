package org.deskfarm.sql.run;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.deskfarm.sql.block.RowBlock;

/**
 * A Bloom filter of 32-bit hashes. Each has its bits in one word, so a look costs one cache miss.
 */
final class HashFilter {
  /** With four bits each, about one other hash in two hundred passes. */
  private static final int HASHES_PER_WORD = 4;

  private final long[] words;

  /** Of a source's first column. */
  HashFilter(BlockSource source, RowBlock block) throws IOException {
    List<int[]> blocks = new ArrayList<>();
    long count = 0;
    while (source.next(block)) {
      long[] read = block.columns().getFirst().low;
      int[] hashes = new int[block.rows()];
      Arrays.setAll(hashes, at -> (int) read[at]);
      blocks.add(hashes);
      count += hashes.length;
    }
    words = new long[Math.toIntExact(1 + count / HASHES_PER_WORD)];
    blocks.forEach(this::add);
  }

  /** Sets 1 for each hash that it may have, and 0 for the others. */
  void test(int[] hashes, int count, byte[] verdicts) {
    for (int at = 0; at < count; at++) {
      long lacking = bits(hashes[at]) & ~words[word(hashes[at])];
      verdicts[at] = (byte) (~(lacking | -lacking) >>> 63);
    }
  }

  private void add(int[] hashes) {
    for (int hash : hashes) {
      words[word(hash)] |= bits(hash);
    }
  }

  private int word(int hash) {
    return (int) ((Integer.toUnsignedLong(hash) * words.length) >>> Integer.SIZE);
  }

  private static long bits(int hash) {
    long mixed = hash * 0x9e3779b97f4a7c15L;
    return 1L << (mixed >>> 58)
        | 1L << (mixed >>> 52)
        | 1L << (mixed >>> 46)
        | 1L << (mixed >>> 40);
  }
}
