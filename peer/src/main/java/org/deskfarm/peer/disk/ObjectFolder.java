package org.deskfarm.peer.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.deskfarm.net.BusyFiles.retrying;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.regex.Pattern;
import org.deskfarm.format.ObjectIds;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The layout of a store's folder, and the steps that change it durably. */
final class ObjectFolder implements Closeable {
  private static final Logger log = LoggerFactory.getLogger(ObjectFolder.class);

  private static final Pattern OBJECT_NAME = Pattern.compile("[0-9a-f]{16}");

  private final Path root;
  final Path objects;
  private final Path incoming;
  private final Path damaged;
  private final Volume volume;
  private final FileChannel lockFile;
  private final DiskLabel label;
  private final AtomicLong temporaries = new AtomicLong();
  private final AtomicLong renames = new AtomicLong();
  private final AtomicLong failedSyncs = new AtomicLong();
  private final ReentrantLock syncing = new ReentrantLock();

  // Guarded by syncing.
  private long syncedRenames;

  ObjectFolder(Path root, Volume volume) throws IOException, InterruptedException {
    this.root = root;
    damaged = root.resolve("damaged");
    this.volume = volume;
    lockFile = FileChannel.open(root.resolve("lock"), CREATE, WRITE);
    try {
      lock();
      objects = Files.createDirectories(root.resolve("objects"));
      incoming = Files.createDirectories(root.resolve("incoming"));
      try (DirectoryStream<Path> unfinished = Files.newDirectoryStream(incoming)) {
        unfinished.forEach(this::discard);
      }
      label = openLabel();
      // The last process may have died between a rename and its sync.
      for (Path folder : List.of(objects, root, root.resolve(".."))) {
        volume.syncFolder(folder);
      }
    } catch (IOException | InterruptedException e) {
      lockFile.close();
      throw e;
    }
  }

  long diskId() {
    return label.disk();
  }

  /** From names alone: no file is opened. */
  List<Long> list() throws IOException {
    return list(objects);
  }

  List<Long> listDamaged() throws IOException {
    return Files.isDirectory(damaged) ? list(damaged) : List.of();
  }

  private static List<Long> list(Path folder) throws IOException {
    List<Long> ids = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder)) {
      for (Path file : files) {
        String name = file.getFileName().toString();
        if (OBJECT_NAME.matcher(name).matches()) {
          ids.add(HexFormat.fromHexDigitsToLong(name));
        }
      }
    }
    return ids;
  }

  /** Whether the file system is still there. It reads nothing, so it wakes no resting disk. */
  boolean opens(Readings readings) throws InterruptedException {
    Path file = root.resolve("disk");
    try {
      readings.await(file, _ -> volume.openToRead(file).close());
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  Path damagedFileOf(long id) {
    return damaged.resolve(ObjectIds.name(id));
  }

  Path fileOf(long id) {
    return objects.resolve(ObjectIds.name(id));
  }

  /** Clean-up tools remove empty folders, so they are made again whenever they are needed. */
  Path newTemporary() throws IOException {
    if (!lockFile.isOpen()) {
      throw new IOException(root + " is closed");
    }
    if (Files.notExists(objects)) {
      Files.createDirectories(objects);
      volume.syncFolder(root);
    }
    if (!Files.isDirectory(incoming)) {
      Files.createDirectories(incoming);
    }
    return incoming.resolve(Long.toString(temporaries.incrementAndGet()));
  }

  /** Gives a synced file its lasting name. Writers that finish together share one folder sync. */
  void install(Path temporary, long id) throws IOException, InterruptedException {
    long failedBefore = failedSyncs.get();
    retrying(() -> volume.rename(temporary, fileOf(id)));
    long mine = renames.incrementAndGet();
    syncing.lockInterruptibly();
    try {
      // A failure is told only once: the next sync succeeds, without writing what the last did not.
      if (failedSyncs.get() != failedBefore) {
        throw new IOException("a sync of " + objects + " failed");
      }
      if (syncedRenames < mine) {
        long covered = renames.get();
        try {
          volume.syncFolder(objects);
        } catch (IOException e) {
          failedSyncs.incrementAndGet();
          throw e;
        }
        syncedRenames = covered;
      }
    } finally {
      syncing.unlock();
    }
  }

  /** Moves a copy to where no later start counts it, if it can. Returns where the copy is. */
  Path quarantine(long id) throws InterruptedException {
    try {
      Files.createDirectories(damaged);
      retrying(() -> volume.rename(fileOf(id), damagedFileOf(id)));
      return damagedFileOf(id);
    } catch (IOException e) {
      return fileOf(id);
    }
  }

  /** Undoes {@link #quarantine}. It needs no sync, since a start finds the copy in either place. */
  void release(long id) throws IOException, InterruptedException {
    retrying(() -> volume.rename(damagedFileOf(id), fileOf(id)));
  }

  /** Deletes a file if it can. What stays behind is found at the next start. */
  void discard(Path file) {
    try {
      retrying(() -> volume.delete(file));
    } catch (IOException e) {
      log.warn("Could not delete {}: {}", file, e.toString());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
  }

  private void lock() throws IOException {
    try {
      if (lockFile.tryLock() != null) {
        return;
      }
    } catch (OverlappingFileLockException e) {
      throw new IOException(root + " is already open in this process", e);
    }
    throw new IOException("another peer is running on " + root);
  }

  private DiskLabel openLabel() throws IOException, InterruptedException {
    Optional<DiskLabel> found = DiskLabel.read(root.resolve("disk"));
    DiskLabel current = found.orElseGet(DiskLabel::fresh).raised();
    if (!found.equals(Optional.of(current))) {
      write(current);
    }
    return current;
  }

  private void write(DiskLabel next) throws IOException, InterruptedException {
    Path temporary = newTemporary();
    Files.writeString(temporary, next.text());
    try (FileChannel channel = FileChannel.open(temporary, WRITE)) {
      volume.syncFile(channel);
    }
    retrying(() -> volume.rename(temporary, root.resolve("disk")));
  }
}
