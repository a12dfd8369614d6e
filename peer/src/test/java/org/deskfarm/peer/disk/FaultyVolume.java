package org.deskfarm.peer.disk;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** The real disk, with faults on demand and a record of what a power cut would spare. */
final class FaultyVolume extends SystemVolume {
  interface Step {
    void run() throws IOException;
  }

  /** How many of the next renames and deletes find their file in use. */
  final AtomicInteger inUse = new AtomicInteger();

  final AtomicLong free = new AtomicLong(Long.MAX_VALUE / 2);

  /** Taken off {@code free} at each look, as if the owner were filling the disk. */
  volatile long ownerWrites;

  /** Files under any of these can't be opened or measured. */
  final Set<Path> unreadable = ConcurrentHashMap.newKeySet();

  /** How many of the next openings for reading fail. */
  final AtomicInteger failingReads = new AtomicInteger();

  volatile boolean syncFails;

  /** Is run before each sync of a folder. */
  volatile Step beforeFolderSync = () -> {};

  volatile CountDownLatch maySync = new CountDownLatch(0);
  volatile CountDownLatch mayDelete = new CountDownLatch(0);

  /** Opening a file under any of these waits until it is taken out. */
  final Set<Path> hung = ConcurrentHashMap.newKeySet();

  /** How many calls are waiting for that. */
  final AtomicInteger hanging = new AtomicInteger();

  volatile Duration patience = Duration.ofMinutes(1);

  /** The product's own. */
  final Duration realPatience = super.patience();

  final List<String> steps = new CopyOnWriteArrayList<>();

  private final Path folder;

  FaultyVolume(Path folder) throws IOException {
    super(folder);
    this.folder = folder;
  }

  @Override
  public void rename(Path from, Path to) throws IOException {
    failIfInUse(from);
    super.rename(from, to);
    steps.add("rename");
  }

  @Override
  public FileChannel openToRead(Path file) throws IOException {
    hangIfHung(file);
    failIfUnreadable(file);
    if (failingReads.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
      throw new IOException("input/output error");
    }
    return super.openToRead(file);
  }

  @Override
  public long size(Path file) throws IOException {
    failIfUnreadable(file);
    return super.size(file);
  }

  @Override
  public Duration patience() {
    return patience;
  }

  private void hangIfHung(Path file) {
    if (hung.stream().anyMatch(file::startsWith)) {
      hanging.incrementAndGet();
      while (hung.stream().anyMatch(file::startsWith)) {
        LockSupport.parkNanos(5_000_000);
      }
      hanging.decrementAndGet();
    }
  }

  private void failIfUnreadable(Path file) throws FileSystemException {
    if (unreadable.stream().anyMatch(file::startsWith)) {
      throw new FileSystemException(file.toString(), null, "input/output error");
    }
  }

  @Override
  public void delete(Path file) throws IOException {
    failIfInUse(file);
    try {
      if (file.getParent().endsWith("objects")) {
        mayDelete.await();
      }
    } catch (InterruptedException _) {
      throw new InterruptedIOException();
    }
    super.delete(file);
  }

  @Override
  public void syncFile(FileChannel file) throws IOException {
    if (syncFails) {
      throw new IOException("input/output error");
    }
    try {
      maySync.await();
    } catch (InterruptedException _) {
      throw new InterruptedIOException();
    }
    super.syncFile(file);
    steps.add("sync file");
  }

  @Override
  public void syncFolder(Path folder) throws IOException {
    beforeFolderSync.run();
    super.syncFolder(folder);
    steps.add("sync " + folder.getFileName());
  }

  @Override
  public long freeBytes() {
    hangIfHung(folder);
    return free.addAndGet(-ownerWrites);
  }

  private void failIfInUse(Path file) throws FileSystemException {
    if (inUse.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
      throw new FileSystemException(file.toString(), null, "used by another process");
    }
  }
}
