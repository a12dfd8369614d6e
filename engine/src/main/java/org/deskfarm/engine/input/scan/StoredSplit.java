package org.deskfarm.engine.input.scan;

import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.function.Predicate;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.BulkInputStream;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.declared.DeadLines;
import org.deskfarm.format.object.ChunkKeys;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.object.Enclosures;
import org.deskfarm.format.object.ExtentFiles;
import org.deskfarm.format.object.SectionReader;
import org.deskfarm.format.object.SectionStream;
import org.deskfarm.format.table.Table;
import org.deskfarm.format.table.TableSource;
import org.deskfarm.format.text.Cut;
import org.deskfarm.format.text.Head;
import org.deskfarm.format.text.Splits;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.Split;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.jspecify.annotations.Nullable;

/**
 * Finds the bytes of the records that belong to a split. Ownership is settled here, before any
 * parsing: the splits of a file yield spans that tile it.
 */
final class StoredSplit {
  private final Split split;
  private final Map<Long, Extent> extents;
  private final Lookahead lookahead;
  private final LastPack pack;

  /** Among its task's splits. */
  private final int number;

  StoredSplit(
      Split split, Map<Long, Extent> extents, Lookahead lookahead, LastPack pack, int number) {
    this.pack = pack;
    this.lookahead = lookahead;
    this.number = number;
    this.split = split;
    this.extents = extents;
  }

  long size() {
    return split.getWholeFile()
        ? split.getChunksList().stream().mapToLong(Chunk::getLength).sum()
        : split.getChunks(0).getLength() / Math.max(1, split.getSlices());
  }

  /** Where in the file the split begins. Its first record may begin later. */
  long start() {
    Chunk first = split.getChunks(0);
    return first.getOffset()
        + (long) first.getLength() * split.getSlice() / Math.max(1, split.getSlices());
  }

  Source.Span open(RecordKind kind) throws IOException {
    lookahead.reached(number);
    if (split.getWholeFile()) {
      return Source.Span.ofWholeFile(
          split.getSlice() == 0 ? new Bodies(size()) : InputStream.nullInputStream());
    }
    Chunk first = split.getChunks(0);
    if (Splits.firstRecord(first, kind) < 0) {
      throw new IllegalArgumentException("No record starts in this split of " + split.getPath());
    }
    var bodies = new Bodies(endOfRecords(kind) - first.getOffset());
    try {
      int slices = Math.max(1, split.getSlices());
      long from = (long) first.getLength() * split.getSlice() / slices;
      long to = (long) first.getLength() * (split.getSlice() + 1) / slices;
      var slice = new Slice(bodies, bodies, first, kind, from, to);
      boolean startsFile = slice.offset() == 0;
      byte[] head = startsFile && slices == 1 ? null : head(first, kind);
      return new Source.Span(
          slice,
          slice,
          slice.offset(),
          slice.line(),
          head,
          startsFile,
          () -> split.getEndsFile() && !slice.leftRecords(),
          false);
    } catch (IOException | RuntimeException e) {
      bodies.close();
      throw e;
    }
  }

  /** Null if the file has no dead rows. */
  @Nullable DeadLines deadLines() throws IOException {
    if (!split.hasDeadRows()) {
      return null;
    }
    Chunk vector = split.getDeadRows().getVector();
    try (var files = new ExtentFiles()) {
      return new DeadLines(
          section(files, vector, vector.getOnlySection()).readAll(),
          split.getDeadRows().getDigest());
    } catch (DamagedObjectException e) {
      throw damaged(e);
    }
  }

  /** Whether its chunks are all of a file of no more than so many bytes. */
  boolean hasWholeFile(long mostBytes) {
    Chunk last = split.getChunks(split.getChunksCount() - 1);
    return split.getChunks(0).getOffset() == 0
        && (split.getEndsFile() || split.getWholeFile())
        && last.getOffset() + last.getLength() <= mostBytes;
  }

  /** All the slices, as text. */
  Source.Span openWholeFile() {
    return Source.Span.ofWholeFile(
        new Bodies(split.getChunksList().stream().mapToLong(Chunk::getLength).sum()));
  }

  /** The offset in the file at which the next split's first record starts. */
  private long endOfRecords(RecordKind kind) {
    Chunk last = split.getChunks(split.getChunksCount() - 1);
    int next = split.getChunksCount() == 1 ? -1 : Splits.firstRecord(last, kind);
    return last.getOffset() + (next < 0 ? last.getLength() : next);
  }

  private byte[] head(Chunk first, RecordKind kind) throws IOException {
    try (var bodies = new Bodies(endOfRecords(kind) - first.getOffset())) {
      if (split.hasHead()) {
        InputStream body = section(bodies.files, split.getHead(), Cut.BODY_SECTION).asStream();
        return wholeRows(body.readNBytes(Head.LOOKAHEAD));
      } else if (first.getOffset() > 0) {
        return section(bodies.files, first, Cut.HEAD_SECTION).readAll();
      }
      // A slice of the first chunk, which doesn't repeat its own rows.
      return wholeRows(bodies.readNBytes(Head.LOOKAHEAD));
    } catch (DamagedObjectException e) {
      throw damaged(e);
    }
  }

  private static byte[] wholeRows(byte[] start) {
    return Head.of(start, start.length);
  }

  private SectionReader section(ExtentFiles files, Chunk chunk, int section) {
    long id = chunk.getObject().getId();
    Extent extent = extents.get(ExtentFiles.idOf(chunk));
    if (extent == null) {
      throw new TaskException(Blame.NOBODY, "The task wasn't given object " + ObjectIds.name(id));
    }
    return files.openChunk(extent, ChunkKeys.of(chunk, split.getKey()), section);
  }

  /** Unchecked, so that no layer above takes it for the end of the input, as gzip would. */
  private TaskException damaged(DamagedObjectException e) {
    return TaskException.damaged(e.object(), split.getPath() + ": " + e.getMessage(), e);
  }

  /** The first so many bytes of the split's chunks, one after another. */
  private final class Bodies extends BulkInputStream implements TableSource {
    private final ExtentFiles files = new ExtentFiles();
    private @Nullable SectionStream body;
    private int opened;
    private int leftInChunk;
    private long left;

    Bodies(long length) {
      left = length;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      if (left == 0) {
        return -1;
      }
      try {
        SectionStream current = current();
        int count = current.read(into, offset, (int) Math.min(length, Math.min(left, leftInChunk)));
        if (count < 0) {
          throw new DamagedObjectException(
              split.getChunks(opened - 1).getObject().getId(), "it is shorter than its chunk");
        }
        leftInChunk -= count;
        left -= count;
        return count;
      } catch (DamagedObjectException e) {
        throw damaged(e);
      }
    }

    @Override
    public boolean readTable(Table into, Predicate<Table> wanted) throws IOException {
      into.failWith(
          e -> e instanceof DamagedObjectException bad ? damaged(bad) : TaskException.of(e));
      try {
        if (left == 0
            || !current()
                .readTable(
                    into, wanted.and(table -> table.textLength() <= Math.min(left, leftInChunk)))) {
          return false;
        }
        leftInChunk -= into.textLength();
        left -= into.textLength();
        return true;
      } catch (DamagedObjectException e) {
        throw damaged(e);
      }
    }

    @Override
    public void close() throws IOException {
      files.close();
    }

    private SectionStream current() throws IOException {
      if (body == null || leftInChunk == 0) {
        Chunk chunk = split.getChunks(opened++);
        body = text(chunk).asStream();
        body.skipNBytes(Enclosures.startOfText(chunk));
        leftInChunk = chunk.getLength();
      }
      return body;
    }

    private SectionReader text(Chunk chunk) throws IOException {
      if (!chunk.getEnclosed()) {
        return section(files, chunk, Cut.BODY_SECTION).tellingOfParts(lookahead::readsOn);
      }
      return Enclosures.open(
          chunk,
          split.getKey(),
          pack.body(chunk.getObject().getId(), () -> section(files, chunk, Cut.BODY_SECTION)));
    }
  }
}
