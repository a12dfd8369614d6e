package org.deskfarm.cli.postgres;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.deskfarm.cli.jobs.JobText;
import org.deskfarm.client.table.Queries;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.sql.block.BlockColumn;
import org.deskfarm.sql.block.RowBlock;
import org.jspecify.annotations.Nullable;

/** A query's rows, as text. It runs on a thread of its own, two blocks ahead of its reader. */
final class PgRows implements AutoCloseable {
  /** DuckDB recurses into a statement, and an overflow in native code would end the process. */
  static final long STACK_BYTES = 64 << 20;

  private static final long LOOK_MILLIS = 100;

  /** Gives a query's answer to the sink, or throws. */
  interface Source {
    void run(Queries.AnswerSink sink) throws IOException, InterruptedException;
  }

  /** Is called while the reader waits, and throws if it should stop. */
  interface Patience {
    void check() throws IOException;
  }

  private sealed interface News {}

  private record Started(List<SqlColumn> columns, String warning) implements News {}

  private record Batch(List<List<@Nullable String>> rows) implements News {}

  private record Ended(@Nullable PgError error) implements News {}

  private final BlockingQueue<News> news = new ArrayBlockingQueue<>(2);
  private final Thread thread;
  private final Patience patience;
  private volatile boolean closed;
  private @Nullable Started started;
  private @Nullable Ended ended;
  private Iterator<List<@Nullable String>> batch = Collections.emptyIterator();

  PgRows(Source source, Patience patience) {
    this.patience = patience;
    thread = Thread.ofPlatform().daemon().stackSize(STACK_BYTES).unstarted(() -> feed(source));
    thread.start();
  }

  /** Waits until the query has an answer. */
  List<SqlColumn> columns() throws IOException {
    return start().columns;
  }

  /** Empty if there is none. */
  String warning() throws IOException {
    return start().warning;
  }

  /** Null after the last. */
  @Nullable List<@Nullable String> next() throws IOException {
    var _ = start();
    while (!batch.hasNext()) {
      if (!(take() instanceof Batch more)) {
        return null;
      }
      batch = more.rows.iterator();
    }
    return batch.next();
  }

  /** Cancels the query, if it still runs. */
  @Override
  public void close() {
    closed = true;
    ended = ended == null ? new Ended(PgError.cancelled()) : ended;
    thread.interrupt();
    news.clear();
  }

  private Started start() throws IOException {
    if (started == null) {
      started = take() instanceof Started first ? first : new Started(List.of(), "");
    }
    return started;
  }

  private News take() throws IOException {
    try {
      while (ended == null) {
        News next = news.poll(LOOK_MILLIS, TimeUnit.MILLISECONDS);
        if (next instanceof Ended end) {
          ended = end;
        } else if (next != null) {
          return next;
        } else {
          patience.check();
        }
      }
    } catch (InterruptedException e) {
      throw new InterruptedIOException();
    }
    if (ended.error != null) {
      throw ended.error;
    }
    return ended;
  }

  private void feed(Source source) {
    PgError error = null;
    try {
      source.run(new Feed());
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      error = PgError.of(e);
    }
    try {
      give(new Ended(error));
    } catch (InterruptedIOException unwanted) {
      // The reader has closed it.
    }
  }

  private void give(News item) throws InterruptedIOException {
    try {
      if (closed) {
        throw new InterruptedException();
      }
      news.put(item);
    } catch (InterruptedException e) {
      throw new InterruptedIOException();
    }
  }

  private final class Feed implements Queries.AnswerSink {
    private String warning = "";

    @Override
    public void submitted(JobStatus query) {
      warning = JobText.leftOut(query);
    }

    @Override
    public void start(List<SqlColumn> columns) throws IOException {
      give(new Started(columns, warning));
    }

    @Override
    public void accept(RowBlock block) throws IOException {
      List<List<@Nullable String>> rows = new ArrayList<>();
      for (int row = 0; row < block.rows(); row++) {
        List<@Nullable String> values = new ArrayList<>();
        for (BlockColumn column : block.columns()) {
          values.add(column.nulls[row] == 0 ? column.text(row) : null);
        }
        rows.add(values);
      }
      give(new Batch(rows));
    }
  }
}
