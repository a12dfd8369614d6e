package org.deskfarm.format.text;

import java.util.List;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.RecordKind;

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
    List<Chunk> chunks = manifest.getChunksList();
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

  /** Where in a chunk the first record starts, or -1 if none does. */
  public static int firstRecord(Chunk chunk, RecordKind kind) {
    return kind == RecordKind.CSV_ROWS ? chunk.getRowStart() : chunk.getLineStart();
  }
}
