package org.deskfarm.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BuffersTest {
  private static final int MOST_SPARE = 1 << 20;

  private final Buffers buffers = new Buffers(MOST_SPARE);

  @Test
  void aReleasedBufferComesBackEmptyAndWithItsNewLimit() {
    ByteBuf first = buffers.directBuffer(1000).writeLong(7);
    first.readInt();
    first.release();

    ByteBuf second = buffers.directBuffer(1010, 1024);
    assertThat(second).isSameAs(first);
    assertThat(second.readerIndex()).isZero();
    assertThat(second.writerIndex()).isZero();
    assertThat(second.refCnt()).isOne();
    assertThatThrownBy(() -> second.writeZero(1025)).isInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void aSliceKeepsItsBufferOutOfUse() {
    ByteBuf whole = buffers.directBuffer(1000).writeLong(7);
    ByteBuf slice = whole.readRetainedSlice(Long.BYTES);
    whole.release();
    buffers.directBuffer(1000).writeLong(8).release();
    assertThat(slice.readLong()).isEqualTo(7);
  }

  @Test
  void buffersInUseNeverShareMemoryAndFewAreKept() {
    var random = new Random(1);
    List<ByteBuf> live = new ArrayList<>();
    for (long step = 0; step < 3000; step++) {
      int size = random.nextInt(1 << random.nextInt(1, 22));
      ByteBuf buffer = buffers.directBuffer(size);
      assertThat(buffer.capacity()).isGreaterThanOrEqualTo(size);
      // Now and then it outgrows what was asked for.
      live.add(buffer.writeLong(step).writeZero(size / 2 * random.nextInt(3)).writeLong(step));
      if (live.size() > 20) {
        ByteBuf done = live.remove(random.nextInt(live.size()));
        assertThat(done.getLong(0)).isEqualTo(done.getLong(done.writerIndex() - Long.BYTES));
        done.release();
      }
      assertThat(buffers.spareBytes()).isBetween(0L, (long) MOST_SPARE);
    }
    buffers.trim();
    buffers.trim();
    assertThat(buffers.spareBytes()).isZero();
  }

  @Test
  void aTrimSparesOnlyWhatWasUsedSinceTheLast() {
    ByteBuf idle = buffers.directBuffer(1024);
    ByteBuf busy = buffers.directBuffer(1024);
    idle.release();
    busy.release();
    buffers.trim();
    buffers.directBuffer(1024).release();
    buffers.trim();

    assertThat(buffers.spareBytes()).isEqualTo(1024);
    assertThat(buffers.directBuffer(1024)).isSameAs(busy);
  }
}
