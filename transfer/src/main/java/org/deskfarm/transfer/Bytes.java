package org.deskfarm.transfer;

import io.netty.buffer.ByteBuf;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.function.LongConsumer;
import org.deskfarm.format.object.ObjectVerifier;
import org.deskfarm.net.Buffers;
import org.deskfarm.net.BulkStream;

/** Bytes that come from elsewhere, once. They are good only if {@link #writeTo} returns. */
public interface Bytes {
  /** Large enough that a write to a file is cheap, small enough to stay in the cache. */
  int BLOCK_BYTES = 256 << 10;

  /** The sink may move each buffer's position, but must not keep the buffer. */
  void writeTo(BulkStream.Sink sink) throws IOException;

  /** The next bytes of a stream, gathered from TLS records into blocks that fill a frame. */
  static Bytes of(BulkStream stream, long length) {
    return inBlocks(length, BulkStream.BODY_BYTES, stream::receive);
  }

  /** All of a file that has just been opened. */
  static Bytes of(FileChannel file) throws IOException {
    return of(file, file.size());
  }

  /** The next bytes of a file. */
  static Bytes of(FileChannel file, long length) {
    return inBlocks(
        length,
        BLOCK_BYTES,
        block -> {
          while (block.hasRemaining()) {
            if (file.read(block) < 0) {
              throw new EOFException("the file shrank as it was read");
            }
          }
        });
  }

  private static Bytes inBlocks(long length, int blockBytes, BulkStream.Sink filler) {
    return sink -> {
      int size = (int) Math.min(length, blockBytes);
      ByteBuf memory = Buffers.SHARED.directBuffer(size);
      try {
        ByteBuffer block = memory.nioBuffer(0, size).slice();
        for (long left = length; left > 0; left -= size) {
          filler.accept(block.clear().limit((int) Math.min(left, size)));
          sink.accept(block.flip());
        }
      } finally {
        memory.release();
      }
    };
  }

  default Bytes checkedBy(ObjectVerifier verifier) {
    return sink -> {
      writeTo(
          block -> {
            verifier.update(block);
            sink.accept(block);
          });
      verifier.finish();
    };
  }

  default Bytes countedBy(LongConsumer progress) {
    return sink ->
        writeTo(
            block -> {
              progress.accept(block.remaining());
              sink.accept(block);
            });
  }

  /** Takes bytes. If they fail, it is called again with others and must start afresh. */
  interface Receiver<T> {
    T receive(Bytes bytes) throws IOException, InterruptedException;
  }
}
