package org.deskfarm.format.text;

import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.format.schema.Judgements;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.Split;
import org.jspecify.annotations.Nullable;

/** A record belongs to the chunk that holds its first byte. */
public final class Splits {
  private Splits() {}

  /**
   * The chunks that hold the records belonging to one chunk of a file: {@code Split.chunks}.
   *
   * <p>Empty if no record starts in the chunk, which then needs no split. All the records of an
   * indivisible file belong to its first chunk.
   */
  public static List<Chunk> chunksOf(Manifest manifest, int index, RecordKind kind) {
    return chunksOf(manifest, manifest.getChunksList(), index, kind);
  }

  private static List<Chunk> chunksOf(
      Manifest manifest, List<Chunk> chunks, int index, RecordKind kind) {
    if (manifest.getIndivisible()) {
      return index == 0 ? chunks : List.of();
    }
    if (firstRecord(chunks.get(index), kind) < 0) {
      return List.of();
    }
    int end = index + 1;
    while (end < chunks.size() && firstRecord(chunks.get(end), kind) < 0) {
      end++;
    }
    if (end < chunks.size() && firstRecord(chunks.get(end), kind) > 0) {
      end++;
    }
    return chunks.subList(index, end);
  }

  /** The file's first chunk, if a reader of this one must go there for the header. */
  public static @Nullable Chunk headOf(Manifest manifest, int index, RecordKind kind) {
    return headOf(manifest, manifest.getChunksList(), index, kind);
  }

  private static @Nullable Chunk headOf(
      Manifest manifest, List<Chunk> chunks, int index, RecordKind kind) {
    return manifest.getJoined() && kind == RecordKind.CSV_ROWS && index > 0
        ? chunks.getFirst()
        : null;
  }

  /** The split that has all the records of one chunk of a file. */
  public static Split.Builder of(NamedFile file, int index, RecordKind kind) {
    Manifest manifest = file.getManifest();
    return of(manifest, manifest.getChunksList(), index, kind)
        .setPath(file.getPath())
        .setSnapshotDepth(file.getSnapshotDepth());
  }

  /** The same without its path, for a manifest whose chunks are kept apart from it. */
  public static Split.Builder of(
      Manifest manifest, List<Chunk> chunks, int index, RecordKind kind) {
    List<Chunk> own = chunksOf(manifest, chunks, index, kind);
    boolean endsFile =
        index + own.size() == chunks.size()
            && (own.size() <= 1 || firstRecord(own.getLast(), kind) < 0);
    Split.Builder split =
        Split.newBuilder()
            .setKey(manifest.getKey())
            .addAllChunks(own)
            .setEndsFile(endsFile)
            .addAllPartitions(manifest.getPartitionsList())
            .setWholeFile(manifest.getIndivisible())
            .setSlices(1);
    if (manifest.hasReading()) {
      split.setReading(manifest.getReading());
    }
    if (manifest.getTable().hasPart()) {
      split.setPart(manifest.getTable().getPart());
    }
    if (manifest.hasDeadRows()) {
      split.setDeadRows(manifest.getDeadRows());
    }
    if (manifest.getSummary().hasVerdict()) {
      split
          .setVerdict(manifest.getSummary().getVerdict())
          .setVerdictOutdated(Judgements.hasOutdatedVerdict(manifest));
    }
    if (manifest.getTailOffset() > 0 && !manifest.getIndivisible()) {
      int tail = chunks.size() - 1;
      while (chunks.get(tail).getOffset() > manifest.getTailOffset()) {
        tail--;
      }
      split.addAllTail(chunks.subList(tail, chunks.size()));
    }
    Chunk head = headOf(manifest, chunks, index, kind);
    return head == null ? split : split.setHead(head);
  }

  /** Every chunk that a reader of the split opens. */
  public static Stream<Chunk> read(Split split) {
    Stream<Chunk> head = split.hasHead() ? Stream.of(split.getHead()) : Stream.empty();
    Stream<Chunk> own = Stream.concat(split.getChunksList().stream(), head);
    if (split.getMatchingCount() > 0) {
      own =
          Stream.concat(
              own, split.getMatchingList().stream().flatMap(rows -> rows.getChunksList().stream()));
    }
    if (split.hasDeadRows()) {
      return Stream.concat(own, Stream.of(split.getDeadRows().getVector()));
    }
    // The last split's own chunks run on into the tail.
    return split.getTailCount() == 0
        ? own
        : Stream.concat(own, split.getTailList().stream()).distinct();
  }

  /** Where in a chunk the first record starts, or -1 if none does. */
  public static int firstRecord(Chunk chunk, RecordKind kind) {
    return kind == RecordKind.CSV_ROWS ? chunk.getRowStart() : chunk.getLineStart();
  }

  /** Every chunk that a reader of the whole file opens. */
  public static Stream<Chunk> read(Manifest file) {
    return Stream.concat(
        file.getChunksList().stream(),
        file.hasDeadRows() ? Stream.of(file.getDeadRows().getVector()) : Stream.empty());
  }
}
