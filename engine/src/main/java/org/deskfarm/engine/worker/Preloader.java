package org.deskfarm.engine.worker;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import org.deskfarm.format.object.ObjectWriter;

/** Loads the cipher and the native compressor while a new worker waits for its first task. */
final class Preloader {
  private Preloader() {}

  static void run() {
    try {
      ObjectWriter writer =
          new ObjectWriter(1, new byte[32], Channels.newChannel(OutputStream.nullOutputStream()));
      byte[] zeros = new byte[4096];
      writer.write(zeros, 0, zeros.length);
      writer.endSection();
      writer.finish();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
