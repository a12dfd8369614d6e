package org.deskfarm.engine.shuffle;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.format.column.MalformedException;
import org.deskfarm.format.object.ExtentFiles;
import org.deskfarm.format.object.ObjectIndex;

/**
 * Opens a merge within a task's memory, by first merging into spills as few of the pieces as it
 * must. A spill is an ordinary run, so one that is changed, cut short or gone is noticed. Its key
 * never leaves this process.
 */
final class Spills implements AutoCloseable {
  /** No stored object has this id, so damage to a spill is never blamed on one. */
  static final long ID = 0;

  private static final int KEY_BYTES = 32;

  /** Keeps a merge's rows within the limits of an array. */
  static final long MAX_MERGE_BYTES = 1 << 30;

  private final RecordLayout layout;
  private final Path scratch;
  private final TaskContext context;
  private final ExtentFiles files = new ExtentFiles();
  private final List<Path> written = new ArrayList<>();

  Spills(RecordLayout layout, Path scratch, TaskContext context) {
    this.layout = layout;
    this.scratch = scratch;
    this.context = context;
  }

  /** Opens a merge of pieces of a partition. It always takes two, so that each spill is headway. */
  Merger merge(List<Piece> pieces, int partition) throws IOException {
    long budget = Math.min(context.memoryBytes(), MAX_MERGE_BYTES);
    Deque<Piece> waiting = new ArrayDeque<>(pieces);
    Deque<PieceReader> open = new ArrayDeque<>();
    long used = 0;
    while (!waiting.isEmpty()) {
      open.add(open(waiting.remove(), partition));
      used += open.getLast().memoryBytes();
      if (used > budget && open.size() > 2) {
        // The pieces that wait, and the spill, are taken to need what the open ones do.
        double excess = used - budget + (double) used / open.size() * (waiting.size() + 1);
        List<PieceReader> spilled = new ArrayList<>();
        while (open.size() > 1 && (excess > 0 || spilled.size() < 2)) {
          spilled.add(open.remove());
          excess -= spilled.getLast().memoryBytes();
          used -= spilled.getLast().memoryBytes();
        }
        waiting.add(spill(new Merger(layout, spilled)));
      }
      context.alive();
    }
    return new Merger(layout, List.copyOf(open));
  }

  PieceReader open(Piece piece, int partition) throws IOException {
    var section = files.open(piece.extent(), piece.key().toByteArray(), piece.section());
    var reader = new PieceReader(layout, PieceReader.Frames.of(section));
    MalformedException.unless(
        reader.header.partition() == partition, "it belongs to another partition");
    return reader;
  }

  private Piece spill(Merger merger) throws IOException {
    byte[] key = new byte[KEY_BYTES];
    new SecureRandom().nextBytes(key);
    Path path = scratch.resolve("spill-" + written.size());
    written.add(path);
    try (RunFile run = new RunFile(layout, ID, key, path)) {
      run.pieces.start(merger.header());
      merger.writeTo(run.pieces, context::alive);
      run.pieces.end(merger.sealedHash());
      run.endSection(merger.header().rows());
      run.finish();
    }
    return new Piece(ObjectIndex.extent(ID, path, 0, 1), ByteString.copyFrom(key), 0);
  }

  @Override
  public void close() throws IOException {
    files.close();
    for (Path path : written) {
      Files.deleteIfExists(path);
    }
  }
}
