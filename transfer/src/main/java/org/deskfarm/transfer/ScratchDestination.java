package org.deskfarm.transfer;

import java.io.Closeable;
import java.io.IOException;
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
  private static final AtomicLong FILES = new AtomicLong();

  private final Function<ObjectSlice, Path> fileOf;

  private final @Nullable LocalStore local;
  private final ScratchFiles files = new ScratchFiles();

  ScratchDestination(Function<ObjectSlice, Path> fileOf, @Nullable LocalStore local) {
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
      return extents(ObjectIndex.read(id, held), held, pieces);
    } catch (IOException e) {
      local.check(id);
      return Map.of();
    }
  }

  /** A link keeps the file whatever its holder does, and takes no fresh pages. */
  @Override
  public Map<ObjectSlice, Extent> shared(ObjectIndex index, Path copy, List<ObjectSlice> pieces) {
    Path link = newFile("shared-", pieces);
    try {
      Files.createLink(link, copy);
    } catch (IOException | UnsupportedOperationException _) {
      // It is on another volume, or another account's.
      return Map.of();
    }
    return extents(index, link, pieces);
  }

  @Override
  public Extent receive(ObjectSlice piece, long length, Bytes bytes) throws IOException {
    requireRoom(length);
    Path file = fileOf.apply(piece);
    long start = files.append(file, length, bytes);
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
    Path whole = newFile("rebuilt-", pieces);
    files.write(whole, object.getSize(), bytes);
    if (local != null) {
      try {
        local.adopt(object, whole, LocalStore.Writer.PATIENT);
        local.announce(object.getId());
      } catch (IOException e) {
        log.info("Could not keep a rebuilt object: {}", e.getMessage());
      }
    }
    return extents(ObjectIndex.read(object.getId(), whole), whole, pieces);
  }

  void keep() {
    files.keep();
  }

  @Override
  public void close() throws IOException {
    files.close();
  }

  private Path newFile(String kind, List<ObjectSlice> pieces) {
    return fileOf.apply(pieces.getFirst()).resolveSibling(kind + FILES.incrementAndGet());
  }

  private static Map<ObjectSlice, Extent> extents(
      ObjectIndex index, Path whole, List<ObjectSlice> pieces) {
    Map<ObjectSlice, Extent> extents = new HashMap<>();
    pieces.forEach(piece -> extents.put(piece, index.extent(whole, piece.first(), piece.count())));
    return extents;
  }

  private void requireRoom(long bytes) throws IOException {
    if (local != null) {
      local.requireRoom(bytes);
    }
  }
}
