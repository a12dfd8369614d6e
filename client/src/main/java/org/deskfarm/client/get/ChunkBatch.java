package org.deskfarm.client.get;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.deskfarm.client.RetryPacer;
import org.deskfarm.format.text.Cut;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Location;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.transfer.ObjectSlice;
import org.deskfarm.transfer.Transfers;

/** Consecutive chunks that are fetched together: one large one, or many small ones. */
final class ChunkBatch {
  private static final long FULL_BYTES = 2 << 20;
  private static final int MOST_CHUNKS = 256;

  /** A chunk, and the file that it is of, with that file's place among those being read. */
  record Part(int number, NamedFile file, Chunk chunk) {
    long id() {
      return chunk.getObject().getId();
    }

    ObjectSlice piece() {
      return ObjectSlice.ofSection(id(), Cut.BODY_SECTION);
    }
  }

  private final List<Part> parts = new ArrayList<>();
  private long storedBytes;

  static List<ChunkBatch> of(List<NamedFile> files) throws IOException {
    List<ChunkBatch> batches = new ArrayList<>();
    for (int number = 0; number < files.size(); number++) {
      requireTiled(files.get(number));
      for (Chunk chunk : files.get(number).getManifest().getChunksList()) {
        if (batches.isEmpty() || batches.getLast().isFull()) {
          batches.add(new ChunkBatch());
        }
        batches.getLast().add(new Part(number, files.get(number), chunk));
      }
    }
    return batches;
  }

  static ChunkBatch of(NamedFile file, Chunk chunk) {
    var batch = new ChunkBatch();
    batch.add(new Part(0, file, chunk));
    return batch;
  }

  /** Chunks are written at their offsets, so a wrong one would give a wrong file. */
  static void requireTiled(NamedFile file) throws IOException {
    long end = 0;
    boolean tiled = true;
    for (Chunk chunk : file.getManifest().getChunksList()) {
      tiled &= chunk.getOffset() == end;
      end += chunk.getLength();
    }
    if (!tiled || end != file.getManifest().getSize()) {
      throw new IOException(
          "the manifest of " + file.getPath() + " is damaged: its chunks don't fit");
    }
  }

  private void add(Part part) {
    if (parts.isEmpty() || parts.getLast().id() != part.id()) {
      storedBytes += part.chunk().getObject().getSize();
    }
    parts.add(part);
  }

  private boolean isFull() {
    return storedBytes >= FULL_BYTES || parts.size() == MOST_CHUNKS;
  }

  List<Part> parts() {
    return parts;
  }

  long storedBytes() {
    return storedBytes;
  }

  /** Waits briefly for a chunk that is out of reach, and then fails with its holders' names. */
  SealedChunks fetch(Transfers transfers) throws IOException, InterruptedException {
    return new SealedChunks(
        fetch(transfers, Part::piece),
        (part, rejected) -> {
          transfers.doubtCopies(part.file().getPath(), List.of(part.id()));
          return transfers.fetchAnother(part.piece(), rejected);
        });
  }

  /** Likewise, the vectors of those of these files that have dead rows. */
  static Map<ObjectSlice, ByteBuffer> vectorsOf(List<NamedFile> files, Transfers transfers)
      throws IOException, InterruptedException {
    var batch = new ChunkBatch();
    files.stream()
        .filter(file -> file.getManifest().hasDeadRows())
        .forEach(
            file -> batch.add(new Part(0, file, file.getManifest().getDeadRows().getVector())));
    return batch.parts.isEmpty()
        ? Map.of()
        : batch.fetch(transfers, part -> ObjectSlice.of(part.chunk()));
  }

  private Map<ObjectSlice, ByteBuffer> fetch(Transfers transfers, Function<Part, ObjectSlice> slice)
      throws IOException, InterruptedException {
    Map<ObjectSlice, ByteBuffer> fetched = new HashMap<>();
    var patience = new RetryPacer();
    List<Part> missing = parts;
    while (true) {
      List<ObjectSlice> pieces = missing.stream().map(slice).distinct().toList();
      fetched.putAll(
          transfers.fetchToMemory(pieces, Locations.getDefaultInstance(), _ -> {}).found());
      missing = missing.stream().filter(part -> !fetched.containsKey(slice.apply(part))).toList();
      if (missing.isEmpty()) {
        return fetched;
      }
      Part first = missing.getFirst();
      if (!patience.pauseFor(first.id(), transfers)) {
        throw whyMissing(first, transfers.locate(List.of(first.id())));
      }
    }
  }

  private static IOException whyMissing(Part part, Locations known) {
    String path = part.file().getPath();
    if (known.getLocationsCount() == 0) {
      return new IOException(path + " was discarded while it was being read");
    }
    Location location = known.getLocations(0);
    List<String> holders =
        Stream.concat(location.getAwayList().stream(), location.getPresentList().stream())
            .map(peer -> known.getPeers(peer).getName())
            .toList();
    boolean vector = part.chunk().equals(part.file().getManifest().getDeadRows().getVector());
    String chunk =
        path
            + " can't be read now: "
            + (vector
                ? "the list of its deleted rows"
                : "its chunk at byte " + part.chunk().getOffset());
    return holders.isEmpty()
        ? new ChunkLost(
            chunk + " has no sound copy on any PC, unless on one that is lost; see `deskfarm fsck`")
        : new IOException(
            chunk
                + " is only on PCs that are absent or don't answer: "
                + String.join(", ", holders));
  }
}
