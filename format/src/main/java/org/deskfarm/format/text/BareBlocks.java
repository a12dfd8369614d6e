package org.deskfarm.format.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;

/**
 * Knows lz4 and snappy where they have no frame. They start with plain text, as there is nothing
 * yet to refer back to, so only their structure gives them away: no reference points before the
 * start.
 */
final class BareBlocks {
  private static final int LZ4_LEAST_MATCH = 4;
  private static final int LZ4_MORE = 15;
  private static final int SNAPPY_LONGEST_INLINE = 60;
  private static final int SNAPPY_BLOCK_BYTES = 1 << 16;
  private static final Pattern ODD_START = Pattern.compile("(?s).?[\\ufffd\\p{Cntrl}&&[^\t\r\n]]");

  private final ByteBuffer bytes;
  private final boolean whole;
  private long unpacked;

  private BareBlocks(ByteBuffer bytes, boolean whole) {
    this.bytes = bytes.slice();
    this.whole = whole;
  }

  /** Of a file's start, which is all of it if {@code whole}. */
  static boolean fit(ByteBuffer start, boolean whole) {
    // Python's lz4.block puts the length first.
    ByteBuffer afterLength = start.slice().position(Math.min(Integer.BYTES, start.remaining()));
    boolean odd = whole && !beginsAsText(start);
    return new BareBlocks(start, whole).isLz4(odd)
        || new BareBlocks(afterLength, whole)
            .isLz4(odd && start.remaining() > 3 && start.get(3) == 0)
        || new BareBlocks(start, whole).isSnappy(odd);
  }

  /** A tiny block is its text behind a few bytes of lengths, and those are seldom text in UTF-8. */
  private static boolean beginsAsText(ByteBuffer start) {
    ByteBuffer first = start.slice().limit(Math.min(4 * Integer.BYTES, start.remaining()));
    return !ODD_START.matcher(UTF_8.decode(first)).lookingAt();
  }

  private boolean isLz4(boolean oddStart) {
    // A short run of literals proves nothing: "0ab\n" is one.
    boolean proven = false;
    try {
      while (true) {
        int token = (int) number(1);
        long literals = lz4Length(token >> 4);
        proven |= literals >= LZ4_MORE + 0xff;
        int from = bytes.position();
        skip(literals);
        if (!bytes.hasRemaining()) {
          boolean lastToken = literals > 0 && (token & LZ4_MORE) == 0;
          // One odd byte may as well be a word's first letter, in an older encoding.
          return proven || (oddStart && lastToken && (literals >= LZ4_MORE || isUtf8(from)));
        } else if (!reaches(number(2))) {
          return false;
        }
        unpacked += LZ4_LEAST_MATCH + lz4Length(token & LZ4_MORE);
        proven = true;
      }
    } catch (BufferUnderflowException _) {
      return proven && !whole;
    }
  }

  private boolean isUtf8(int from) {
    return UTF_8.decode(bytes.duplicate().position(from)).chars().noneMatch(each -> each == 0xfffd);
  }

  private long lz4Length(int start) {
    long length = start;
    for (long more = start == LZ4_MORE ? 0xff : 0; more == 0xff; length += more) {
      more = number(1);
    }
    return length;
  }

  private boolean isSnappy(boolean oddStart) {
    try {
      long stated = 0;
      for (long next = 0x80, shift = 0; next >= 0x80 && shift < Integer.SIZE; shift += 7) {
        next = number(1);
        stated |= (next & 0x7f) << shift;
      }
      // Both lengths must fit, which text seldom manages but behind a tab or a blank line.
      boolean proven = stated >= 0x80 || (whole && stated > (oddStart ? 0 : '\n'));
      while (bytes.hasRemaining() && unpacked < stated) {
        int tag = (int) number(1);
        proven |= (tag & 3) != 0;
        if (!takesSnappyElement(tag)) {
          return false;
        }
      }
      return proven && !bytes.hasRemaining() && (whole ? unpacked == stated : unpacked <= stated);
    } catch (BufferUnderflowException _) {
      return !whole;
    }
  }

  private boolean takesSnappyElement(int tag) {
    int kind = tag & 3;
    int length = (tag >> 2) + 1;
    if (kind == 0) {
      long literals =
          length <= SNAPPY_LONGEST_INLINE ? length : number(length - SNAPPY_LONGEST_INLINE) + 1;
      if (literals > SNAPPY_BLOCK_BYTES) {
        return false;
      }
      skip(literals);
      return true;
    }
    boolean reached =
        reaches(kind == 1 ? ((tag >> 5) << 8) | number(1) : number(kind == 2 ? 2 : 4));
    unpacked += kind == 1 ? ((tag >> 2) & 7) + 4 : length;
    return reached;
  }

  private boolean reaches(long distance) {
    return distance > 0 && distance <= unpacked;
  }

  private void skip(long literals) {
    if (literals > bytes.remaining()) {
      throw new BufferUnderflowException();
    }
    bytes.position(bytes.position() + (int) literals);
    unpacked += literals;
  }

  /** Little-endian, and without a sign. */
  private long number(int length) {
    long value = 0;
    for (int place = 0; place < length; place++) {
      value |= (bytes.get() & 0xffL) << (Byte.SIZE * place);
    }
    return value;
  }
}
