package org.deskfarm.net;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledDirectByteBuf;
import io.netty.buffer.UnpooledHeapByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * The memory that connections read into and write from. Released buffers are used again, since a
 * new one must be zeroed first. Netty's own pools do that too, but kept 30 MB of an idle peer.
 */
public final class Buffers extends AbstractByteBufAllocator {
  public static final Buffers SHARED = new Buffers(48 << 20);

  private static final int SMALLEST_BYTES = 256;
  private static final int LARGEST_BYTES = 2 << 20;

  private final long mostSpareBytes;

  // Guarded by this. By size class, the last one released, which the CPU's cache has.
  private final @Nullable Reusable[] spare = new Reusable[sizeClass(LARGEST_BYTES) + 1];
  private long spareBytes;
  private long trims;

  Buffers(long mostSpareBytes) {
    super(true);
    this.mostSpareBytes = mostSpareBytes;
  }

  /** Gives the buffers that nobody has used since the last call back to the system. */
  public synchronized void trim() {
    for (int sizeClass = 0; sizeClass < spare.length; sizeClass++) {
      Reusable lastKept = null;
      Reusable buffer = spare[sizeClass];
      for (; buffer != null && buffer.releasedAfter == trims; buffer = buffer.older) {
        lastKept = buffer;
      }
      if (lastKept == null) {
        spare[sizeClass] = null;
      } else {
        lastKept.older = null;
      }
      for (; buffer != null; buffer = buffer.older) {
        spareBytes -= buffer.size;
        buffer.free();
      }
    }
    trims++;
  }

  synchronized long spareBytes() {
    return spareBytes;
  }

  @Override
  public boolean isDirectBufferPooled() {
    return true;
  }

  @Override
  protected ByteBuf newHeapBuffer(int capacity, int maxCapacity) {
    return new UnpooledHeapByteBuf(this, capacity, maxCapacity);
  }

  @Override
  protected ByteBuf newDirectBuffer(int capacity, int maxCapacity) {
    int size = rounded(Math.min(capacity, LARGEST_BYTES));
    if (capacity > LARGEST_BYTES || size > maxCapacity) {
      return new UnpooledDirectByteBuf(this, capacity, maxCapacity);
    }
    Reusable buffer = take(size);
    return (buffer == null ? new Reusable(size) : buffer).open(maxCapacity);
  }

  /** Up to one of four sizes between each two powers of two. */
  private static int rounded(int capacity) {
    int least = Math.max(capacity, SMALLEST_BYTES);
    int step = Integer.highestOneBit(least) / 4;
    return (least + step - 1) & -step;
  }

  /** Numbers the rounded sizes. */
  private static int sizeClass(int rounded) {
    int power = Integer.numberOfTrailingZeros(Integer.highestOneBit(rounded));
    return 4 * power + (rounded >> (power - 2)) % 4;
  }

  private synchronized @Nullable Reusable take(int capacity) {
    int sizeClass = sizeClass(capacity);
    Reusable buffer = spare[sizeClass];
    if (buffer != null) {
      spare[sizeClass] = buffer.older;
      buffer.older = null;
      spareBytes -= capacity;
    }
    return buffer;
  }

  private synchronized boolean keep(Reusable buffer) {
    if (spareBytes + buffer.size > mostSpareBytes) {
      return false;
    }
    spareBytes += buffer.size;
    int sizeClass = sizeClass(buffer.size);
    buffer.older = spare[sizeClass];
    buffer.releasedAfter = trims;
    spare[sizeClass] = buffer;
    return true;
  }

  private final class Reusable extends UnpooledDirectByteBuf {
    private final int size;

    // While it is spare: the next of its size, and how many trims there had been.
    private @Nullable Reusable older;
    private long releasedAfter;

    Reusable(int size) {
      super(Buffers.this, size, size);
      this.size = size;
    }

    ByteBuf open(int maxCapacity) {
      resetRefCnt();
      maxCapacity(maxCapacity);
      return clear().markReaderIndex().markWriterIndex();
    }

    @Override
    protected void deallocate() {
      if (capacity() != size || !keep(this)) {
        free();
      }
    }

    void free() {
      super.deallocate();
    }
  }
}
