package org.deskfarm.engine.worker;

import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Looks for bad bits in the very pages that this worker's tasks have used: it fills the nursery
 * with zeros and then with ones, and reads each back. journal/unsound-pcs.md has the measurements.
 */
final class MemoryTest {
  enum Finding {
    SOUND,
    /** A bit was wrong once. A job's native code could have done that. */
    FLIPPED,
    /** One bit went wrong again each time that it was put right. */
    STUCK
  }

  static final int BLOCK_BYTES = 128 << 10;

  /** Eden is eight tenths of the nursery, and a little of it is left to the worker's threads. */
  private static final double TESTED_SHARE = 0.75;

  /** A weak cell takes a moment to lose its value. */
  private static final long HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final int CONFIRMATIONS = 3;
  private static final int HOLDS_PER_CONFIRMATION = 50;

  /** Held weakly, so that a collection never copies them or counts them against a task. */
  private final List<Reference<byte[]>> blocks = new ArrayList<>();

  private final Runnable hold;

  /** Fills the nursery with zeros. */
  MemoryTest(long nurseryBytes) {
    this(List.of());
    long wanted = (long) (TESTED_SHARE * nurseryBytes / BLOCK_BYTES);
    for (long made = 0; blocks.size() < wanted && made < 3 * wanted; made++) {
      blocks.add(new WeakReference<>(new byte[BLOCK_BYTES]));
      if (blocks.getFirst().refersTo(null)) {
        blocks.removeIf(block -> block.refersTo(null));
      }
    }
  }

  /** Takes blocks of zeros that lie elsewhere. */
  MemoryTest(List<Reference<byte[]>> zeros) {
    hold = () -> LockSupport.parkNanos(HOLD_NANOS);
    blocks.addAll(zeros);
  }

  /** For a test, which brings its own block, and spoils it while it is held. */
  MemoryTest(byte[] zeros, Runnable hold) {
    this.hold = hold;
    blocks.add(new WeakReference<>(zeros));
  }

  Finding run() {
    byte[] zeros = new byte[BLOCK_BYTES];
    byte[] ones = new byte[BLOCK_BYTES];
    Arrays.fill(ones, (byte) -1);
    Finding finding = pass(zeros, ones);
    return finding == Finding.SOUND ? pass(ones, new byte[0]) : finding;
  }

  /** Compares each block with what it should hold, and then writes the next pattern. */
  private Finding pass(byte[] expected, byte[] next) {
    byte right = next.length > 0 ? 0 : (byte) -1;
    Finding finding = Finding.SOUND;
    hold.run();
    for (Reference<byte[]> held : blocks) {
      byte[] block = held.get();
      if (block != null) {
        int at = Arrays.mismatch(block, 0, block.length, expected, 0, block.length);
        if (at >= 0) {
          if (isStuck(block[at] == right ? expected : block, at, right)) {
            return Finding.STUCK;
          }
          finding = Finding.FLIPPED;
        }
        System.arraycopy(next, 0, block, 0, Math.min(next.length, block.length));
      }
    }
    return finding;
  }

  private boolean isStuck(byte[] block, int at, byte right) {
    byte wrong = block[at];
    for (int confirmed = 0; confirmed < CONFIRMATIONS; confirmed++) {
      block[at] = right;
      for (int holds = 0; holds < HOLDS_PER_CONFIRMATION && block[at] == right; holds++) {
        hold.run();
      }
      if (block[at] != wrong) {
        return false;
      }
    }
    return Integer.bitCount((wrong ^ right) & 0xff) == 1;
  }
}
