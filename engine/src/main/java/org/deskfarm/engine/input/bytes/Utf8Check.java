package org.deskfarm.engine.input.bytes;

import org.deskfarm.format.scan.Words;

/** Notes whether text has UTF-8's longer characters, and whether it has bytes that can't be. */
public final class Utf8Check {
  public boolean sawUtf8;
  public boolean sawOther;

  /** The bytes that the last character still needs. */
  private int missing;

  /** Of a text's start, which may end within a character. */
  public static Utf8Check of(byte[] start) {
    var check = new Utf8Check();
    check.feed(start, 0, start.length);
    return check;
  }

  /** Text may be fed in pieces of any size. */
  public void feed(byte[] bytes, int from, int to) {
    int needed = missing;
    for (int at = from; at < to; at++) {
      int next = bytes[at] & 0xff;
      if (needed > 0 && (next & 0xc0) == 0x80) {
        sawUtf8 |= --needed == 0;
      } else if (needed > 0 || next >= 0x80) {
        boolean leads = next >= 0xc2 && next <= 0xf4;
        sawOther |= needed > 0 || !leads;
        needed = leads ? Integer.numberOfLeadingZeros(~next << 24) - 1 : 0;
      } else {
        while (at + Long.BYTES < to && (Words.at(bytes, at + 1) & Words.HIGH_BITS) == 0) {
          at += Long.BYTES;
        }
      }
    }
    missing = needed;
  }

  /** No character runs on past this. */
  public void end() {
    sawOther |= missing > 0;
    missing = 0;
  }
}
