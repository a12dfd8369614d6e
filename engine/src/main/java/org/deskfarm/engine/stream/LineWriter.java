package org.deskfarm.engine.stream;

import java.io.IOException;
import java.io.OutputStream;
import org.deskfarm.engine.TaskContext;

/** Gathers the pieces of lines into large writes, without a lock for each piece. */
final class LineWriter {
  /** What a pipe holds on Linux. */
  static final int BUFFER_BYTES = 64 << 10;

  private final OutputStream out;
  private final TaskContext context;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int length;
  private long lines;

  LineWriter(OutputStream out, TaskContext context) {
    this.out = out;
    this.context = context;
  }

  void write(byte[] bytes) throws IOException {
    write(bytes, 0, bytes.length);
  }

  void write(byte[] bytes, int offset, int count) throws IOException {
    while (count > buffer.length - length) {
      int fitting = buffer.length - length;
      System.arraycopy(bytes, offset, buffer, length, fitting);
      length = buffer.length;
      flush();
      offset += fitting;
      count -= fitting;
    }
    System.arraycopy(bytes, offset, buffer, length, count);
    length += count;
  }

  void write(int oneByte) throws IOException {
    if (length == buffer.length) {
      flush();
    }
    buffer[length++] = (byte) oneByte;
  }

  void endLine() throws IOException {
    write('\n');
    lines++;
  }

  long lines() {
    return lines;
  }

  void flush() throws IOException {
    out.write(buffer, 0, length);
    length = 0;
    context.alive();
  }
}
