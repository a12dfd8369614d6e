package org.deskfarm.transfer;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Files that several threads append to, and that are never synced. Closing takes back what was
 * written, unless {@link #keep} was called.
 */
final class ScratchFiles implements Closeable {
  /** A file that had {@code start} bytes before. */
  private record Tail(FileChannel channel, long start, AtomicLong end) {}

  private final Map<Path, Tail> tails = new HashMap<>();
  private boolean kept;

  /** Returns where the bytes begin. */
  long append(Path file, long length, Bytes bytes) throws IOException {
    Tail tail = tail(file);
    long start = tail.end.getAndAdd(length);
    var position = new AtomicLong(start);
    bytes.writeTo(
        block -> {
          while (block.hasRemaining()) {
            position.addAndGet(tail.channel.write(block, position.get()));
          }
        });
    return start;
  }

  /** The same, with as few calls of the system as it allows. */
  long append(Path file, long length, ByteBuffer[] parts) throws IOException {
    if (parts.length == 1) {
      return append(file, length, sink -> sink.accept(parts[0]));
    }
    Tail tail = tail(file);
    long start = tail.end.getAndAdd(length);
    // Only these writes use the channel's own position.
    synchronized (tail) {
      tail.channel.position(start);
      for (long left = length; left > 0; ) {
        left -= tail.channel.write(parts);
      }
    }
    return start;
  }

  /** Writes a new file, and closes it. */
  void write(Path file, long length, Bytes bytes) throws IOException {
    try (var _ = tail(file).channel) {
      append(file, length, bytes);
    }
  }

  synchronized void delete(Path file) throws IOException {
    Tail tail = tails.remove(file);
    if (tail != null) {
      tail.channel.close();
    }
    Files.deleteIfExists(file);
  }

  /** Or what is fetched again would go into files that another program has taken the names of. */
  synchronized void forgetRemoved() throws IOException {
    for (Path file : List.copyOf(tails.keySet())) {
      if (Files.notExists(file)) {
        delete(file);
      }
    }
  }

  void keep() {
    kept = true;
  }

  @Override
  public synchronized void close() throws IOException {
    for (Tail tail : tails.values()) {
      tail.channel.close();
    }
    if (!kept) {
      for (var tail : tails.entrySet()) {
        cutBack(tail.getKey(), tail.getValue().start);
      }
    }
  }

  /** Not through a channel, which would refuse a thread that has been interrupted. */
  private static void cutBack(Path file, long length) throws IOException {
    if (length == 0) {
      Files.deleteIfExists(file);
    } else {
      try (var open = new RandomAccessFile(file.toFile(), "rw")) {
        open.setLength(length);
      }
    }
  }

  private synchronized Tail tail(Path file) throws IOException {
    Tail tail = tails.get(file);
    if (tail == null) {
      long start = file.toFile().length();
      tail = new Tail(FileChannel.open(file, CREATE, WRITE), start, new AtomicLong(start));
      tails.put(file, tail);
    }
    return tail;
  }
}
