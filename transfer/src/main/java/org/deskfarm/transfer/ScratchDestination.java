package org.deskfarm.transfer;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.deskfarm.format.object.ObjectIndex;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.ObjectRef;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends all that one fetch gets to one scratch file, which is never synced. Closing it deletes
 * what it wrote, unless {@link #keep} was called.
 */
final class ScratchDestination implements Destination<Extent>, Closeable {
  private static final Logger log = LoggerFactory.getLogger(ScratchDestination.class);
  private static final AtomicLong FILES = new AtomicLong();

  private final Path folder;
  private final Path file;
  private final @Nullable LocalStore local;
  private final AtomicLong end = new AtomicLong();
  private final Queue<Path> unkept = new ConcurrentLinkedQueue<>();
  private @Nullable FileChannel channel;

  ScratchDestination(Path folder, @Nullable LocalStore local) {
    this.folder = folder;
    this.file = newName();
    this.local = local;
  }

  @Override
  public Map<Piece, Extent> local(long id, List<Piece> pieces)
      throws IOException, InterruptedException {
    Path held = local == null ? null : local.find(id);
    if (local == null || held == null) {
      return Map.of();
    }
    try {
      return extents(id, held, pieces);
    } catch (IOException e) {
      local.removeIfDamaged(id);
      return Map.of();
    }
  }

  @Override
  public Extent receive(Piece piece, long length, Bytes bytes) throws IOException {
    requireRoom(length);
    long start = end.getAndAdd(length);
    write(bytes, channel(), start);
    return Extent.newBuilder()
        .setObject(piece.object())
        .setFile(file.toString())
        .setPosition(start)
        .setLength(length)
        .build();
  }

  @Override
  public Map<Piece, Extent> rebuilt(ObjectRef object, List<Piece> pieces, Bytes bytes)
      throws IOException, InterruptedException {
    requireRoom(object.getSize());
    Path whole = newName();
    try (FileChannel out = FileChannel.open(whole, CREATE_NEW, WRITE)) {
      write(bytes, out, 0);
    }
    if (local != null) {
      try {
        local.adopt(object, whole);
        local.announce(object.getId());
      } catch (IOException e) {
        log.info("Could not keep a rebuilt object: {}", e.getMessage());
      }
    }
    return extents(object.getId(), whole, pieces);
  }

  void keep() {
    unkept.clear();
  }

  @Override
  public synchronized void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
    for (Path written : unkept) {
      Files.deleteIfExists(written);
    }
  }

  private static Map<Piece, Extent> extents(long id, Path whole, List<Piece> pieces)
      throws IOException {
    ObjectIndex index = ObjectIndex.read(id, whole);
    Map<Piece, Extent> extents = new HashMap<>();
    pieces.forEach(piece -> extents.put(piece, index.extent(whole, piece.first(), piece.count())));
    return extents;
  }

  private void requireRoom(long bytes) throws IOException {
    if (local != null) {
      local.requireRoom(bytes);
    }
  }

  private Path newName() {
    Path name = folder.resolve("fetched-" + FILES.incrementAndGet());
    unkept.add(name);
    return name;
  }

  private synchronized FileChannel channel() throws IOException {
    if (channel == null) {
      channel = FileChannel.open(file, CREATE_NEW, WRITE);
    }
    return channel;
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
