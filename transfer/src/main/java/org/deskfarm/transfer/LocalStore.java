package org.deskfarm.transfer;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongConsumer;
import org.deskfarm.format.object.ObjectIndex;
import org.deskfarm.format.wire.Copy;
import org.deskfarm.format.wire.ObjectRef;
import org.jspecify.annotations.Nullable;

/** A peer's own disk, as transfers see it. */
public interface LocalStore {
  /** This peer's name and disk id, with which it acknowledges a write. */
  Copy identity();

  /** The file of an object that is held here. It may be deleted at any time. */
  @Nullable Path find(long id);

  /** The same for a reader, who may also have a copy that the catalogue doesn't list. */
  @Nullable Path findAny(long id);

  /**
   * To be kept open while a copy's file is read, so that a disk that hangs is found out.
   *
   * @param failed is run, by another thread, if the copy proves unreadable meanwhile
   */
  Use use(long id, Runnable failed);

  /** The same for many runs, one after another. Their files stay open for the next reader. */
  Runs readRuns(Runnable failed);

  List<Long> objects();

  /** Sets room aside for an object, or fails if there is none. */
  Incoming receive(ObjectRef object) throws IOException;

  /** Fails if this many more bytes, even of scratch, would eat into the owner's reserve. */
  void requireRoom(long bytes) throws IOException;

  /**
   * Verifies, keeps and syncs the object in {@code file}, which stays where it is. It fails if the
   * writer no longer waits by then.
   */
  void adopt(ObjectRef object, Path file, Writer writer) throws IOException, InterruptedException;

  /** Tells the coordinator of a copy that no writer will report. False if it isn't held. */
  boolean announce(long id);

  /** Reads a copy through, and takes it out of service if it fails. */
  Condition check(long id) throws InterruptedException;

  /** The same. If the copy passes, {@code digest} has heard the start of its SHA-256. */
  Condition check(long id, LongConsumer digest) throws InterruptedException;

  /** A disk or a peer that takes no longer over these bytes is never too slow. */
  static long tolerableMillis(long bytes) {
    return (long) (Lags.TOLERABLE_MILLIS_PER_MB * (1 + bytes / 1e6));
  }

  /** Whoever waits for a copy to be synced. */
  interface Writer {
    Writer PATIENT = () -> true;

    long TICK_MILLIS = Ticks.MILLIS;

    boolean waits();

    /** For the last tick, the copy has stood in the queue of a disk that is only busy. */
    default void excuse() throws IOException {}
  }

  /** What a reading of a copy found. */
  enum Condition {
    SOUND,
    /** Its bytes were read, and are wrong. */
    DAMAGED,
    /** That says nothing of its bytes. */
    UNREADABLE,
    ABSENT;

    public boolean failed() {
      return this == DAMAGED || this == UNREADABLE;
    }
  }

  /** A reading of a copy's file, by somebody other than the store. */
  interface Use extends AutoCloseable {
    @Override
    void close();
  }

  /** For one thread. */
  interface Runs extends Use {
    /**
     * Null if it isn't held. The run is good until the next call. A failure to read it calls for a
     * {@link #check}.
     */
    @Nullable OpenRun open(long id) throws IOException;
  }

  /** Others read its file at the same time, so a thread that may be interrupted must not. */
  record OpenRun(Path path, FileChannel file, ObjectIndex index) {
    boolean has(int[] sections) {
      for (int section : sections) {
        if (section < 0 || section >= index.sections()) {
          return false;
        }
      }
      return true;
    }
  }

  /** An object on its way to the disk. Closing it before the commit leaves no trace. */
  interface Incoming extends Closeable {
    /** Verifies and writes all that remains in {@code bytes}. */
    void write(ByteBuffer bytes) throws IOException;

    /** Returns once the whole object would survive a power cut. */
    void commit(Writer writer) throws IOException, InterruptedException;
  }
}
