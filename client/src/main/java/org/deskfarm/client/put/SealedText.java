package org.deskfarm.client.put;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.engine.input.infer.ChunkIndexer;
import org.deskfarm.engine.input.infer.SiftedTable;
import org.deskfarm.engine.input.scan.TextEdges;
import org.deskfarm.format.BulkInputStream;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.SectionReader;
import org.deskfarm.format.schema.IndexSections;
import org.deskfarm.format.table.Table;
import org.deskfarm.format.table.TableSource;
import org.deskfarm.format.text.Cut;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.ObjectRef;
import org.jspecify.annotations.Nullable;

/**
 * A file's bytes for its judge, read back from its chunks while those are on their way. Sealing has
 * split the rows into columns and parsed their numbers, so the judge need do neither.
 */
final class SealedText extends BulkInputStream implements TableSource {
  /** A table that ends this near to its file's end is given as text, as the last row must be. */
  private static final int TEXT_AT_END = TextEdges.BYTES;

  /** One chunk's place in the queue. Closing it waits until the judge is done with its memory. */
  static final class Turn implements AutoCloseable {
    private final CountDownLatch read = new CountDownLatch(1);
    private final CompletableFuture<InputStream> body = new CompletableFuture<>();
    private final long following;
    private int left;

    // Set before the body is. Tables are found by the chunk's bytes that are left at their starts.
    private final Map<Integer, SiftedTable> tables = new HashMap<>();
    private @Nullable Chunk chunk;

    private Turn(int length, long following) {
      this.following = following;
      left = length;
    }

    /** Of a chunk that no judge reads. */
    static Turn unread() {
      var turn = new Turn(0, 0);
      turn.read.countDown();
      return turn;
    }

    boolean isAwaited() {
      return read.getCount() > 0;
    }

    /** Is shown the chunk's tables as they are read back. */
    void sift(Table table, int offset) {
      if (isAwaited()) {
        tables.put(left - offset, SiftedTable.of(table));
      }
    }

    void offer(Chunk stored, byte[] key, ByteSource sealed) throws IOException {
      ObjectRef object = stored.getObject();
      if (isAwaited()) {
        offer(
            stored,
            SectionReader.ofObject(object.getId(), key, Cut.BODY_SECTION, sealed, object.getSize())
                .asStream());
      }
    }

    /** Gives the chunk's bytes, which may be a {@link TableSource} too. */
    void offer(Chunk stored, InputStream bytes) {
      chunk = stored;
      body.complete(bytes);
    }

    @Override
    public void close() throws InterruptedIOException {
      // With no bytes the put is failing, and the judge need only end.
      if (!body.complete(InputStream.nullInputStream())) {
        try {
          read.await();
        } catch (InterruptedException e) {
          throw new InterruptedIOException("interrupted");
        }
      }
    }
  }

  final ChunkIndexer indexer = new ChunkIndexer();

  private final boolean isText;
  private final CountDownLatch judged = new CountDownLatch(1);
  private final BlockingQueue<Turn> turns = new LinkedBlockingQueue<>();
  private Turn current = new Turn(0, 0);
  private InputStream body = InputStream.nullInputStream();
  private SiftedTable sifted = SiftedTable.NONE;
  private boolean ended;
  private volatile boolean cutShort;

  /** Guarded by this. */
  private boolean closed;

  /** {@code isText} says that the chunks are the rows' own bytes, which maps can share. */
  SealedText(boolean isText) {
    this.isText = isText;
  }

  /** What a chunk is to carry. The file's last waits for all that is left. */
  @Nullable IndexSections takeIndex(Cut cut) throws InterruptedException {
    if (isText && cut.endsFile()) {
      judged.await();
    }
    return indexer.take();
  }

  /** Called for each chunk, in order. At least so many bytes are {@code following} it. */
  synchronized Turn expect(int length, long following) {
    if (closed) {
      return Turn.unread();
    }
    var turn = new Turn(length, following);
    turns.add(turn);
    return turn;
  }

  /** {@code whole} is false if the file's text proved to be more than was given. */
  void endOfChunks(boolean whole) {
    cutShort = !whole;
    expect(0, 0).body.complete(InputStream.nullInputStream());
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int count = advance() ? body.read(into, offset, Math.min(length, current.left)) : -1;
    if (ended && cutShort) {
      throw new BadRecordException("its text could not be unpacked; put it as plain text");
    }
    current.left -= Math.max(0, count);
    return count;
  }

  @Override
  public boolean readTable(Table into, Predicate<Table> wanted) throws IOException {
    boolean taken =
        advance()
            && body instanceof TableSource tables
            && tables.readTable(
                into,
                table ->
                    table.textLength() + TEXT_AT_END <= current.left + current.following
                        && wanted.test(table));
    if (taken) {
      sifted = current.tables.getOrDefault(current.left, SiftedTable.NONE);
      current.left -= into.textLength();
    }
    return taken;
  }

  /** Of the table that was read last. */
  SiftedTable sifted() {
    return sifted;
  }

  /** No chunk is waited for from now on. */
  @Override
  public synchronized void close() {
    closed = true;
    judged.countDown();
    current.read.countDown();
    turns.forEach(turn -> turn.read.countDown());
    turns.clear();
  }

  private boolean advance() throws IOException {
    if (current.left == 0 && !ended) {
      current.read.countDown();
      try {
        current = turns.take();
        body = current.body.get();
      } catch (InterruptedException | ExecutionException e) {
        throw new InterruptedIOException("interrupted");
      }
      ended = current.left == 0;
      if (isText && current.chunk != null) {
        indexer.expect(current.chunk);
      }
    }
    return !ended;
  }
}
