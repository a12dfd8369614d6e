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
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.object.ExtentFiles;
import org.deskfarm.format.object.ObjectIndex;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.TaskFailure.Blame;

/**
 * A task's temporary sorted runs, and merging within its memory. A spill is an ordinary object, so
 * one that is changed, cut short or gone is noticed. Its key never leaves this process.
 */
final class Spills implements AutoCloseable {
  /** No stored object has this id, so damage to a spill is never blamed on one. */
  private static final long SPILL_ID = 0;

  private static final int KEY_BYTES = 32;

  /** Keeps a batch within the limits of an array. */
  private static final long MAX_MERGE_BYTES = 1 << 30;

  /** Writes a spill's pieces. */
  interface Content {
    void writeTo(PieceWriter writer) throws IOException;
  }

  private final Layout layout;
  private final Path scratch;
  private final TaskContext context;
  private final ExtentFiles files = new ExtentFiles();
  private final List<Path> written = new ArrayList<>();

  Spills(Layout layout, Path scratch, TaskContext context) {
    this.layout = layout;
    this.scratch = scratch;
    this.context = context;
  }

  /** Says whose fault a failure to read or write the shuffle is. */
  static TaskException failure(IOException e) {
    if (!(e instanceof DamagedObjectException damage)) {
      return new TaskException(Blame.HOST, "The task's sorted records failed on disk: " + e, e);
    }
    String what = damage.object() == SPILL_ID ? "A spill file" : "A map's output";
    return TaskException.damaged(damage.object(), what + " can't be read: " + e.getMessage(), e);
  }

  /** Writes a spill, and returns its pieces. */
  List<Piece> write(Content content) throws IOException {
    byte[] key = new byte[KEY_BYTES];
    new SecureRandom().nextBytes(key);
    Path path = scratch.resolve("spill-" + written.size());
    written.add(path);
    try (PieceWriter writer = new PieceWriter(layout, SPILL_ID, key, path)) {
      content.writeTo(writer);
      writer.finish();
      List<Piece> pieces = new ArrayList<>();
      ByteString sharedKey = ByteString.copyFrom(key);
      Extent.Builder extent = ObjectIndex.extent(SPILL_ID, path, 0, 1).toBuilder();
      long position = extent.getPosition();
      for (long length : writer.pieceBytes()) {
        extent.setPosition(position).setLength(length);
        pieces.add(new Piece(extent.build(), sharedKey, pieces.size()));
        position += length;
      }
      return pieces;
    }
  }

  /** Opens a merge of the pieces. Those that don't fit in memory are first merged into spills. */
  Merger merge(List<Piece> pieces, long memoryBytes) throws IOException {
    long budget = Math.min(memoryBytes, MAX_MERGE_BYTES);
    Deque<Piece> waiting = new ArrayDeque<>(pieces);
    while (true) {
      Merger merger = new Merger(layout, openSome(waiting, budget));
      if (waiting.isEmpty()) {
        return merger;
      }
      waiting.addAll(write(writer -> copy(merger, writer)));
    }
  }

  /** Writes what is left of a merge as one piece. */
  void copy(Merger merger, PieceWriter writer) throws IOException {
    writer.startPiece(merger.header());
    while (merger.nextBatch()) {
      writer.write(merger.batch, merger.order(), 0, merger.batch.size);
      context.alive();
    }
    writer.endPiece();
  }

  /** Takes as many pieces as fit, but at least two, so that every pass makes headway. */
  private List<PieceReader> openSome(Deque<Piece> waiting, long budget) throws IOException {
    List<PieceReader> readers = new ArrayList<>();
    while (!waiting.isEmpty()) {
      Piece piece = waiting.element();
      PieceReader reader =
          new PieceReader(
              layout, files.open(piece.extent(), piece.key().toByteArray(), piece.section()));
      budget -= reader.memoryBytes();
      if (budget < 0 && readers.size() >= 2) {
        break;
      }
      waiting.remove();
      readers.add(reader);
      context.alive();
    }
    return readers;
  }

  @Override
  public void close() throws IOException {
    files.close();
    for (Path path : written) {
      Files.deleteIfExists(path);
    }
  }
}
