package org.deskfarm.cli.gateway;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.deskfarm.cli.files.GetCommand;
import org.deskfarm.client.Names;
import org.deskfarm.client.Store;
import org.deskfarm.client.get.InputFiles;
import org.deskfarm.client.get.RangeReader;
import org.deskfarm.core.store.state.OpenedVersion;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.format.wire.Entry;
import org.deskfarm.format.wire.Naming;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/**
 * Stored files and folders as {@code get --table} gives them, under keys that no listing shows: a
 * reader of a whole tree would otherwise get each row twice. S3 needs a size and ranges, so a table
 * is first written to a temporary file that has no name, unless it is a {@link PlainOutput}.
 */
final class CsvTables implements AutoCloseable {
  private static final Pattern KEY = Pattern.compile("(?s)/\\.tables(/.*[^/])\\.csv");

  /** A table that was dropped is made again, byte for byte, so a reader may pause for longer. */
  private static final Duration KEPT = Duration.ofMinutes(2);

  private record Version(String path, long opened) {}

  private final Names names;
  private final Store store;
  private final RangeReader reader;
  private final Consumer<String> log;
  private final Map<Version, Spool> spools = new HashMap<>();

  CsvTables(Names names, Store store, RangeReader reader, Consumer<String> log) {
    this.log = log;
    this.reader = reader;
    this.names = names;
    this.store = store;
  }

  static String pathOf(String stored) {
    return "/.tables" + stored + ".csv";
  }

  /** That of the table which a file belongs to. */
  static String pathFor(String file, TextOptions reading) {
    return pathOf(reading.hasOutput() ? Paths.parent(file) : file);
  }

  /** The stored name that a table's path stands for, or null if it is not a table's. */
  static @Nullable String sourceOf(String path) {
    Matcher key = KEY.matcher(path);
    return key.matches() ? key.group(1) : null;
  }

  /** The table as of now, which the caller must close. The leader is asked each time. */
  Spool open(String stored) throws IOException, InterruptedException {
    OpenedFiles opened = names.open(stored);
    Spool spool;
    synchronized (this) {
      spool = spools.computeIfAbsent(new Version(stored, OpenedVersion.of(opened)), Spool::new);
      spool.readers++;
    }
    try {
      spool.fill(opened);
      return spool;
    } catch (IOException | InterruptedException | RuntimeException e) {
      spool.close();
      throw e;
    }
  }

  synchronized void dropIdle() throws IOException {
    for (Spool spool : List.copyOf(spools.values())) {
      if (spool.readers == 0 && System.nanoTime() - spool.usedNanos > KEPT.toNanos()) {
        spools.remove(spool.version);
        spool.delete();
      }
    }
  }

  @Override
  public synchronized void close() throws IOException {
    for (Spool spool : spools.values()) {
      spool.delete();
    }
  }

  /** One version of one table. */
  final class Spool implements AutoCloseable {
    private final Version version;
    private final long madeMillis = System.currentTimeMillis();
    private volatile @Nullable FileChannel file;
    private volatile @Nullable PlainOutput plain;
    private int readers;
    private long usedNanos;

    private Spool(Version version) {
      this.version = version;
    }

    Entry entry() throws IOException {
      return Entry.newBuilder()
          .setPath(pathOf(version.path))
          .setSize(plain != null ? plain.size() : requireNonNull(file).size())
          .setStart(version.opened)
          .setNaming(Naming.newBuilder().setMillis(madeMillis).setPredecessorMillis(madeMillis))
          .build();
    }

    void read(long from, long to, RangeReader.Target target)
        throws IOException, InterruptedException {
      if (plain != null) {
        plain.read(reader, from, to, target.open());
        return;
      }
      WritableByteChannel out = Channels.newChannel(target.open());
      for (long at = from; at < to; ) {
        at += requireNonNull(file).transferTo(at, to - at, out);
      }
    }

    /**
     * A client that tires of waiting and asks again waits here, while the first request works on.
     */
    private synchronized void fill(OpenedFiles opened) throws IOException, InterruptedException {
      if (file != null || plain != null) {
        return;
      }
      List<String> hidden = InputFiles.of(opened).leftOut();
      if (!hidden.isEmpty()) {
        log.accept(GetCommand.leftOut(hidden));
      }
      plain = PlainOutput.of(opened);
      if (plain != null) {
        return;
      }
      FileChannel draft =
          FileChannel.open(
              java.nio.file.Files.createTempFile("deskfarm-table-", ""),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
      try {
        store.table(opened, Channels.newOutputStream(draft), TextOptions.getDefaultInstance());
        file = draft;
      } finally {
        if (file == null) {
          draft.close();
        }
      }
    }

    private void delete() throws IOException {
      if (file != null) {
        file.close();
      }
    }

    @Override
    public void close() {
      synchronized (CsvTables.this) {
        readers--;
        usedNanos = System.nanoTime();
      }
    }
  }
}
