package org.deskfarm.net;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledDirectByteBuf;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The memory that connections read into and write from. Released buffers are used again, since a
 * new one must be zeroed first. Netty's own pools do that too, but kept 30 MB of an idle peer.
 */
public final class Buffers extends AbstractByteBufAllocator {
  public static final Buffers SHARED = new Buffers(48 << 20);

  private static final int SMALLEST_BYTES = 256;
  private static final int LARGEST_BYTES = 1 << 20;

  private final long mostSpareBytes;

  // Guarded by this. By size class, with the last one released, which the CPU's cache has, in
  // front.
  private final List<Deque<Reusable>> spare =
      Stream.<Deque<Reusable>>generate(ArrayDeque::new)
          .limit(sizeClass(LARGEST_BYTES) + 1L)
          .toList();
  private long spareBytes;

  Buffers(long mostSpareBytes) {
    super(true);
    this.mostSpareBytes = mostSpareBytes;
  }

  /** Gives the buffers that aren't in use back to the system. */
  public synchronized void trim() {
    spare.forEach(buffers -> buffers.forEach(Reusable::free));
    spare.forEach(Deque::clear);
    spareBytes = 0;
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
    if (capacity > LARGEST_BYTES || rounded(capacity) > maxCapacity) {
      return new UnpooledDirectByteBuf(this, capacity, maxCapacity);
    }
    Reusable buffer = take(rounded(capacity));
    return (buffer == null ? new Reusable(rounded(capacity)) : buffer).open(maxCapacity);
  }

  /** Up to one of four sizes between each two powers of two. */
  private static int rounded(int capacity) {
    int least = Math.max(capacity, SMALLEST_BYTES);
    int step = Integer.highestOneBit(least) / 4;
    return Math.ceilDiv(least, step) * step;
  }

  /** Numbers the rounded sizes. */
  private static int sizeClass(int rounded) {
    int power = Integer.numberOfTrailingZeros(Integer.highestOneBit(rounded));
    return 4 * power + (rounded >> (power - 2)) % 4;
  }

  private synchronized @Nullable Reusable take(int capacity) {
    Reusable buffer = spare.get(sizeClass(capacity)).poll();
    spareBytes -= buffer == null ? 0 : capacity;
    return buffer;
  }

  private synchronized boolean keep(Reusable buffer) {
    if (spareBytes + buffer.size > mostSpareBytes) {
      return false;
    }
    spareBytes += buffer.size;
    spare.get(sizeClass(buffer.size)).push(buffer);
    return true;
  }

  private final class Reusable extends UnpooledDirectByteBuf {
    private final int size;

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
