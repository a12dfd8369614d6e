package org.deskfarm.engine.stream;

import java.io.IOException;
import java.util.Arrays;
import org.deskfarm.format.BulkOutputStream;

/** Cuts what is written to it into lines. LF, CRLF and a lone CR each end one, as in Hadoop. */
final class LineSplitter extends BulkOutputStream {
  interface Receiver {
    /** The bytes are valid during the call. */
    void line(byte[] bytes, int start, int end) throws IOException;

    /** Called when a line has outgrown the limit. If it returns, the line is cut short. */
    default void tooLong(int limit) {}
  }

  private final Receiver receiver;
  private final int limit;

  /** The start of a line whose end hasn't come yet. */
  private byte[] pending = new byte[256];

  private int pendingLength;
  private boolean afterCarriageReturn;

  LineSplitter(Receiver receiver, int limit) {
    this.receiver = receiver;
    this.limit = limit;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    int end = offset + length;
    int start = offset;
    while (start < end) {
      if (afterCarriageReturn) {
        afterCarriageReturn = false;
        start += bytes[start] == '\n' ? 1 : 0;
      }
      int lineEnd = lineEnd(bytes, start, end);
      if (lineEnd == end) {
        keep(bytes, start, end);
        return;
      }
      if (pendingLength == 0) {
        receiver.line(bytes, start, lineEnd);
      } else {
        keep(bytes, start, lineEnd);
        passPending();
      }
      afterCarriageReturn = bytes[lineEnd] == '\r';
      start = lineEnd + 1;
    }
  }

  /** Passes on a last line that has no end. */
  void finish() throws IOException {
    if (pendingLength > 0) {
      passPending();
    }
  }

  static int lineEnd(byte[] bytes, int from, int end) {
    for (int at = from; at < end; at++) {
      if (bytes[at] == '\n' || bytes[at] == '\r') {
        return at;
      }
    }
    return end;
  }

  private void passPending() throws IOException {
    int length = pendingLength;
    pendingLength = 0;
    receiver.line(pending, 0, length);
  }

  private void keep(byte[] bytes, int start, int end) {
    int length = Math.min(end - start, limit - pendingLength);
    if (length < end - start) {
      receiver.tooLong(limit);
    }
    if (pendingLength + length > pending.length) {
      pending = Arrays.copyOf(pending, (int) Math.min(limit, 2L * (pendingLength + length)));
    }
    System.arraycopy(bytes, start, pending, pendingLength, length);
    pendingLength += length;
  }
}
