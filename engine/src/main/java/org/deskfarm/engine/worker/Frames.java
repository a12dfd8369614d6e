package org.deskfarm.engine.worker;

import com.google.protobuf.MessageLite;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Messages on a pipe. Each starts with a marker that no text contains, because a job's native code
 * or subprocess can write to the worker's standard output too. Such bytes are set aside.
 */
final class Frames {
  /** The first byte occurs only there, so a partial match never hides the start of a real one. */
  private static final byte[] MARKER = {-2, 0, -1, 'd', -64, 'f', -63, 1};

  private final DataInputStream in;
  private final OutputStream stray;

  Frames(InputStream in, OutputStream stray) {
    this.in = new DataInputStream(new BufferedInputStream(in));
    this.stray = stray;
  }

  static void write(OutputStream out, MessageLite message) throws IOException {
    byte[] body = message.toByteArray();
    ByteBuffer frame = ByteBuffer.allocate(MARKER.length + Integer.BYTES + body.length);
    out.write(frame.put(MARKER).putInt(body.length).put(body).array());
    out.flush();
  }

  /** The next message, or null when the pipe has closed. */
  byte @Nullable [] next() throws IOException {
    int matched = 0;
    while (matched < MARKER.length) {
      int next = in.read();
      if (next < 0) {
        return null;
      } else if ((byte) next == MARKER[matched]) {
        matched++;
      } else {
        stray.write(next);
        matched = (byte) next == MARKER[0] ? 1 : 0;
      }
    }
    int length = in.readInt();
    byte[] body = in.readNBytes(Math.max(length, 0));
    return body.length == length ? body : null;
  }
}
