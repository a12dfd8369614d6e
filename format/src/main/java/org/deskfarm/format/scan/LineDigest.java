package org.deskfarm.format.scan;

import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.deskfarm.format.ObjectIds;

/**
 * The sum of the hashes of a text's lines, whatever their order. A line that is mostly numbers is
 * hashed by their values, so a writer of tables needn't spell it. docs/formats/objects.md has the
 * definition.
 */
public final class LineDigest implements Checksum {
  // A line is hashed by its numbers only within these limits.
  public static final int LONGEST_LINE = 4096;
  private static final int LONGEST_GAP = 10;

  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;
  private static final long LINE_FEEDS = Words.repeat('\n');

  private final CRC32C crc = new CRC32C();
  private long sum;

  // The line that has been begun: its start, and the checksum of all of it.
  private final byte[] open = new byte[LONGEST_LINE];
  private final CRC32C openCrc = new CRC32C();
  private long openLength;

  public static long of(byte[] text) {
    var digest = new LineDigest();
    digest.update(text);
    return digest.getValue();
  }

  /** Adds a byte to the hash of what lies before a number. That starts at 0. */
  public static long extendGap(long gap, int next) {
    return (gap + (next & 0xff) + 1) * MULTIPLIER;
  }

  /** Adds a run of digits, and the gap before it, to a line's hash. That starts at 0. */
  public static long extendLine(long line, long gap, long number, long digits) {
    return (Long.rotateLeft(line, 23) + gap + number + (digits << 56)) * MULTIPLIER;
  }

  public static long finishLine(long line) {
    return ObjectIds.hash(line + MULTIPLIER);
  }

  @Override
  public void update(int next) {
    update(new byte[] {(byte) next}, 0, 1);
  }

  @Override
  public void update(byte[] bytes, int offset, int length) {
    int start = offset;
    int limit = offset + length;
    for (int end = lineEnd(bytes, start, limit); end < limit; end = lineEnd(bytes, start, limit)) {
      if (openLength == 0) {
        sum += hash(bytes, start, end);
      } else {
        keep(bytes, start, end);
        sum += hashOfOpen();
        openLength = 0;
        openCrc.reset();
      }
      start = end + 1;
    }
    keep(bytes, start, limit);
  }

  /** A last line counts even if it has no line feed. */
  @Override
  public long getValue() {
    return openLength == 0 ? sum : sum + hashOfOpen();
  }

  @Override
  public void reset() {
    sum = 0;
    openLength = 0;
    openCrc.reset();
  }

  private static int lineEnd(byte[] bytes, int from, int limit) {
    int at = from;
    for (; at <= limit - Long.BYTES; at += Long.BYTES) {
      long found = Words.matches(Words.at(bytes, at), LINE_FEEDS);
      if (found != 0) {
        return at + Long.numberOfTrailingZeros(found) / Byte.SIZE;
      }
    }
    while (at < limit && bytes[at] != '\n') {
      at++;
    }
    return at;
  }

  private void keep(byte[] bytes, int start, int end) {
    if (openLength + end - start <= LONGEST_LINE) {
      System.arraycopy(bytes, start, open, (int) openLength, end - start);
    }
    openCrc.update(bytes, start, end - start);
    openLength += end - start;
  }

  private long hashOfOpen() {
    return openLength <= LONGEST_LINE ? hash(open, 0, (int) openLength) : hash(openCrc, openLength);
  }

  private long hash(byte[] bytes, int start, int end) {
    if (end == start || end - start > LONGEST_LINE || !isDigit(bytes[end - 1])) {
      return hashOfBytes(bytes, start, end);
    }
    long line = 0;
    for (int at = start; at < end; ) {
      long gap = 0;
      for (int gapLimit = at + LONGEST_GAP; !isDigit(bytes[at]); at++) {
        if (at == gapLimit) {
          return hashOfBytes(bytes, start, end);
        }
        gap = extendGap(gap, bytes[at]);
      }
      int first = at;
      long number = 0;
      for (; at < end && isDigit(bytes[at]); at++) {
        number = 10 * number + bytes[at] - '0';
      }
      if (at - first > Digits.MOST) {
        return hashOfBytes(bytes, start, end);
      }
      line = extendLine(line, gap, number, at - first);
    }
    return finishLine(line);
  }

  private long hashOfBytes(byte[] bytes, int start, int end) {
    crc.reset();
    crc.update(bytes, start, end - start);
    return hash(crc, end - start);
  }

  private static long hash(CRC32C crc, long length) {
    return finishLine(length << Integer.SIZE | crc.getValue());
  }

  private static boolean isDigit(byte next) {
    return next >= '0' && next <= '9';
  }
}
