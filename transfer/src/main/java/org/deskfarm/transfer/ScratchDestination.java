package org.deskfarm.transfer;

import java.io.Closeable;
import java.io.IOException;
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
      return extents(id, held, pieces);
    } catch (IOException e) {
      local.check(id);
      return Map.of();
    }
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
    Path whole =
        fileOf.apply(pieces.getFirst()).resolveSibling("rebuilt-" + REBUILDS.incrementAndGet());
    files.write(whole, object.getSize(), bytes);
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

  void keep() {
    files.keep();
  }

  @Override
  public void close() throws IOException {
    files.close();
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
}
