package org.deskfarm.sql.block;

import java.nio.ByteBuffer;
import org.deskfarm.format.column.ColumnCodec;
import org.deskfarm.format.column.MalformedException;
import org.deskfarm.format.scan.Words;

/**
 * Packs texts of up to 16 bytes as two runs of numbers. Only the bits in which they differ are
 * kept, so a code of ten digits takes 40, and needs no compressor.
 */
final class ShortTexts {
  static final int LONGEST = 2 * Long.BYTES;

  private ShortTexts() {}

  /** Eight bytes of a text from an offset of 0 or 8, with zeros after its end. */
  static long word(BlockColumn texts, int at, int offset) {
    int bytes = Math.clamp(texts.low[at] - offset, 0, Long.BYTES);
    // In two steps, since a shift by 64 does nothing.
    return Words.at(texts.text, (int) texts.high[at] + offset)
        & ~(-1L << (4 * bytes) << (4 * bytes));
  }

  static void write(BlockColumn texts, int offset, ColumnCodec codec, ByteBuffer out) {
    long[] words = new long[texts.count];
    long first = word(texts, 0, offset);
    long differing = 0;
    for (int at = 0; at < words.length; at++) {
      words[at] = word(texts, at, offset);
      differing |= words[at] ^ first;
    }
    // Turned round, codes that are near in order are near as numbers.
    long turned = Long.reverseBytes(differing);
    for (int at = 0; at < words.length; at++) {
      words[at] = Long.compress(Long.reverseBytes(words[at]), turned);
    }
    codec.write(words, words.length, out.putLong(differing).putLong(first & ~differing));
  }

  /** Into a column that has been laid out. */
  static void read(ByteBuffer in, BlockColumn texts, long longest) {
    long[] firsts = longest > 0 ? read(in, texts.count) : new long[texts.count];
    long[] seconds = longest > Long.BYTES ? read(in, texts.count) : firsts;
    for (int at = 0; at < firsts.length; at++) {
      // What runs past a text is overwritten by the next.
      Words.put(texts.text, (int) texts.high[at], firsts[at]);
      Words.put(texts.text, (int) texts.high[at] + Long.BYTES, seconds[at]);
    }
  }

  private static long[] read(ByteBuffer in, int count) {
    MalformedException.unless(in.remaining() >= 2 * Long.BYTES, BlockCodec.CUT_SHORT);
    long turned = Long.reverseBytes(in.getLong());
    long common = in.getLong();
    long[] words = new long[count];
    ColumnCodec.read(in, count, words);
    for (int at = 0; at < count; at++) {
      words[at] = Long.reverseBytes(Long.expand(words[at], turned)) | common;
    }
    return words;
  }
}
