package org.deskfarm.peer.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.ObjectIndex;
import org.deskfarm.transfer.LocalStore;
import org.jspecify.annotations.Nullable;

/**
 * The runs that were read lately, with their files open and their indexes checked. Hundreds of
 * homes each ask for a few kilobytes of a run, and opening it costs ten times as much as that.
 */
final class OpenRuns {
  private static final int MOST_RUNS = 2_048;
  static final int ROUNDS_KEPT = 20;

  /** Their indexes take eight bytes for each. */
  private static final long MOST_SECTIONS = 4 << 20;

  private static final class Entry {
    final LocalStore.OpenRun run;

    /** The cache counts as one while it has the entry. */
    final AtomicInteger users = new AtomicInteger(1);

    // Guarded by the cache.
    long usedInRound;

    Entry(LocalStore.OpenRun run) {
      this.run = run;
    }
  }

  private final class Reading implements LocalStore.Runs {
    private final Uses uses;
    private final Runnable failed;
    private Uses.@Nullable Use use;
    private @Nullable Entry current;

    Reading(Uses uses, Runnable failed) {
      this.uses = uses;
      this.failed = failed;
    }

    @Override
    public LocalStore.@Nullable OpenRun open(long id) throws IOException {
      if (!holdings.contains(id)) {
        return null;
      }
      if (use == null) {
        use = uses.begin(id, failed);
      } else {
        use.moveTo(id);
      }
      releaseCurrent();
      Entry known = take(id);
      current = known != null ? known : load(id);
      return current.run;
    }

    @Override
    public void close() {
      releaseCurrent();
      if (use != null) {
        use.close();
      }
    }

    private void releaseCurrent() {
      if (current != null) {
        release(current);
        current = null;
      }
    }
  }

  private final ObjectFolder folder;
  private final Holdings holdings;

  // Guarded by this, under which the disk is never asked. The least lately used comes first.
  private final SequencedMap<Long, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
  private long sections;
  private long round;

  OpenRuns(ObjectFolder folder, Holdings holdings) {
    this.holdings = holdings;
    this.folder = folder;
  }

  LocalStore.Runs read(Uses uses, Runnable failed) {
    return new Reading(uses, failed);
  }

  /** For a copy whose file is to go, or may have changed. Those who read it can finish. */
  void forget(long id) {
    Entry entry = remove(id);
    if (entry != null) {
      release(entry);
    }
  }

  /** Closes the runs that nobody has read for some rounds. */
  void nextRound() {
    List<Entry> spent;
    synchronized (this) {
      spent = trim(++round - ROUNDS_KEPT);
    }
    spent.forEach(this::release);
  }

  void closeAll() {
    trim(Long.MAX_VALUE).forEach(this::release);
  }

  private Entry load(long id) throws IOException {
    Path path = folder.fileOf(id);
    FileChannel file = FileChannel.open(path);
    Entry entry;
    try {
      ObjectIndex index = ObjectIndex.read(id, ByteSource.of(file), file.size());
      entry = new Entry(new LocalStore.OpenRun(path, file, index));
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
    add(id, entry).forEach(this::release);
    return entry;
  }

  private synchronized @Nullable Entry take(long id) {
    Entry entry = entries.get(id);
    if (entry != null) {
      entry.users.incrementAndGet();
      entry.usedInRound = round;
    }
    return entry;
  }

  /** Returns those that had to make room. */
  private synchronized List<Entry> add(long id, Entry entry) {
    if (entries.putIfAbsent(id, entry) == null) {
      entry.users.incrementAndGet();
      entry.usedInRound = round;
      sections += entry.run.index().sections();
    }
    return trim(Long.MIN_VALUE);
  }

  private synchronized @Nullable Entry remove(long id) {
    Entry entry = entries.remove(id);
    sections -= entry == null ? 0 : entry.run.index().sections();
    return entry;
  }

  private synchronized List<Entry> trim(long firstRoundKept) {
    List<Entry> spent = new ArrayList<>();
    for (Iterator<Entry> oldest = entries.values().iterator(); oldest.hasNext(); ) {
      Entry entry = oldest.next();
      if (entry.usedInRound >= firstRoundKept
          && entries.size() <= MOST_RUNS
          && sections <= MOST_SECTIONS) {
        break;
      }
      oldest.remove();
      sections -= entry.run.index().sections();
      spent.add(entry);
    }
    return spent;
  }

  private void release(Entry entry) {
    if (entry.users.decrementAndGet() > 0) {
      return;
    }
    try {
      entry.run.file().close();
    } catch (IOException _) {
      // It was only read.
    }
  }
}
