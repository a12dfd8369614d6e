package org.deskfarm.engine.input.scan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import org.deskfarm.engine.input.bytes.FileBytes;
import org.deskfarm.format.BulkInputStream;

/** The start and the end of a file's unpacked, decoded text, with a character for each byte. */
public final class TextEdges {
  /** So much of the end of a judge's source must come as text, and not as tables. */
  public static final int BYTES = 16 << 10;

  /** Any page of 4 kB that was never written holds so many zeros, wherever their count begins. */
  public static final int HOLE_BYTES = 2048;

  public String head = "";
  public String tail = "";

  /** Whether the text has been read to its end. */
  public boolean ended;

  /** Whether what has been read has a stretch of zero bytes. */
  public boolean hasZeros;

  private int zeros;

  /** Of a file whose bytes are its text. */
  public static TextEdges of(FileBytes plain) throws IOException {
    int length = (int) Math.min(plain.size(), BYTES);
    var edges = new TextEdges();
    edges.head = new String(plain.read(0, length), ISO_8859_1);
    edges.tail = new String(plain.read(plain.size() - length, length), ISO_8859_1);
    edges.ended = true;
    return edges;
  }

  public InputStream watching(InputStream text) {
    return new BulkInputStream() {
      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        int count = text.read(into, offset, length);
        ended |= count < 0;
        add(into, offset, Math.max(0, count));
        return count;
      }

      @Override
      public void close() throws IOException {
        text.close();
      }
    };
  }

  private void add(byte[] bytes, int offset, int count) {
    for (int at = offset; at < offset + count && !hasZeros; at++) {
      zeros = bytes[at] == 0 ? zeros + 1 : 0;
      hasZeros = zeros == HOLE_BYTES;
    }
    int some = Math.min(count, BYTES);
    if (head.isEmpty()) {
      head = new String(bytes, offset, some, ISO_8859_1);
    }
    tail =
        tail.substring(Math.max(0, tail.length() + some - BYTES))
            + new String(bytes, offset + count - some, some, ISO_8859_1);
  }
}
