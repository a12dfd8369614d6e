package org.deskfarm.transfer;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.deskfarm.net.BulkStream;

/**
 * The lengths in the answer to a read. They come in lists, each ahead of its pieces' bytes, so that
 * both ends can move many pieces at once.
 */
final class Lengths {
  /** In place of all the pieces of an object that the holder has no good copy of. */
  static final long ABSENT = -1;

  private final BulkStream stream;
  private long[] list = new long[0];
  private int count;
  private int next;

  Lengths(BulkStream stream) {
    this.stream = stream;
  }

  void add(long length) {
    if (count == list.length) {
      list = Arrays.copyOf(list, Math.max(16, 2 * count));
    }
    list[count++] = length;
  }

  /** Those that were added and not yet sent, or received and not yet taken. */
  int pending() {
    return count - next;
  }

  /** Their pieces must follow at once. */
  void sendAhead() throws IOException {
    if (count > 0) {
      var message = ByteBuffer.allocate(count * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
      message.asLongBuffer().put(list, 0, count);
      count = 0;
      stream.sendMessageAhead(message.array());
    }
  }

  /** The bytes of all earlier pieces must have been received, unless any length is pending. */
  long take() throws IOException {
    while (pending() == 0) {
      var message = ByteBuffer.wrap(stream.receiveMessage()).order(ByteOrder.LITTLE_ENDIAN);
      count = message.remaining() / Long.BYTES;
      next = 0;
      list = new long[count];
      message.asLongBuffer().get(list);
    }
    return list[next++];
  }
}
