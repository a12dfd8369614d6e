package org.deskfarm.transfer;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.deskfarm.format.object.ObjectIndex;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.ObjectRef;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends what one fetch gets to scratch files, which are never synced. Closing it takes back what
 * it wrote, unless {@link #keep} was called.
 */
final class ScratchDestination implements Destination<Extent>, Closeable {
  private static final Logger log = LoggerFactory.getLogger(ScratchDestination.class);
  private static final AtomicLong REBUILDS = new AtomicLong();

  /** A file that had {@code start} bytes before this fetch. */
  private record Tail(FileChannel channel, long start, AtomicLong end) {}

  private final Function<ObjectSlice, Path> fileOf;
  private final RunReader.Memory memory;
  private final @Nullable LocalStore local;
  private final Map<Path, Tail> tails = new HashMap<>();
  private boolean kept;

  ScratchDestination(Function<ObjectSlice, Path> fileOf, @Nullable LocalStore local) {
    this(fileOf, RunReader.Memory.NONE, local);
  }

  ScratchDestination(
      Function<ObjectSlice, Path> fileOf, RunReader.Memory memory, @Nullable LocalStore local) {
    this.memory = memory;
    this.fileOf = fileOf;
    this.local = local;
  }

  @Override
  public Map<ObjectSlice, Extent> local(long id, List<ObjectSlice> pieces)
      throws IOException, InterruptedException {
    Path held = local == null ? null : local.find(id);
    if (local == null || held == null) {
      return Map.of();
    }
    try (var _ = local.use(id, () -> {})) {
      return extents(id, held, pieces);
    } catch (IOException e) {
      local.check(id);
      return Map.of();
    }
  }

  @Override
  public Extent receive(ObjectSlice piece, long length, Bytes bytes) throws IOException {
    Path file = memory.take(piece, length);
    if (file == null) {
      requireRoom(length);
      file = fileOf.apply(piece);
    }
    Tail tail = tail(file);
    long start = tail.end.getAndAdd(length);
    write(bytes, tail.channel, start);
    return Extent.newBuilder()
        .setObject(piece.object())
        .setFile(file.toString())
        .setPosition(start)
        .setLength(length)
        .build();
  }

  @Override
  public Map<ObjectSlice, Extent> rebuilt(ObjectRef object, List<ObjectSlice> pieces, Bytes bytes)
      throws IOException, InterruptedException {
    requireRoom(object.getSize());
    Path whole =
        fileOf.apply(pieces.getFirst()).resolveSibling("rebuilt-" + REBUILDS.incrementAndGet());
    try (FileChannel out = tail(whole).channel) {
      write(bytes, out, 0);
    }
    if (local != null) {
      try {
        local.adopt(object, whole, () -> true);
        local.announce(object.getId());
      } catch (IOException e) {
        log.info("Could not keep a rebuilt object: {}", e.getMessage());
      }
    }
    return extents(object.getId(), whole, pieces);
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

  private static Map<ObjectSlice, Extent> extents(long id, Path whole, List<ObjectSlice> pieces)
      throws IOException {
    ObjectIndex index = ObjectIndex.read(id, whole);
    Map<ObjectSlice, Extent> extents = new HashMap<>();
    pieces.forEach(piece -> extents.put(piece, index.extent(whole, piece.first(), piece.count())));
    return extents;
  }

  private void requireRoom(long bytes) throws IOException {
    if (local != null) {
      local.requireRoom(bytes);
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

  private static void write(Bytes bytes, FileChannel out, long start) throws IOException {
    var position = new AtomicLong(start);
    bytes.writeTo(
        block -> {
          while (block.hasRemaining()) {
            position.addAndGet(out.write(block, position.get()));
          }
        });
  }
}
