package org.deskfarm.peer.disk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.object.ObjectVerifier;
import org.deskfarm.format.wire.Copy;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.SealCheck;
import org.deskfarm.transfer.Bytes;
import org.deskfarm.transfer.LocalStore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The objects on one disk. An object is held only once it is whole, verified and synced. A copy
 * that fails a check stops counting at once, but is deleted only on an order or for a sound one:
 * the fault may be the cable's or the memory's, and the copy may be the last.
 */
final class ObjectStore implements LocalStore {
  private static final Logger log = LoggerFactory.getLogger(ObjectStore.class);

  private final Copy identity;
  private final ObjectFolder folder;
  private final Volume volume;
  private final Holdings holdings;
  private final ObjectLocks locks = new ObjectLocks();
  private final AtomicLong uses = new AtomicLong();
  final SetAside aside = new SetAside();
  final Uses transfers = new Uses();
  final Readings readings;
  final OpenRuns runs;
  final ShippedCopies shipped;
  private final SyncQueue syncs = new SyncQueue(() -> NANOSECONDS.toMillis(System.nanoTime()));
  private final Loans loans = new Loans();

  /** A second sync of a file succeeds without writing what the first could not. */
  private volatile boolean adoptedSyncFailed;

  ObjectStore(String peer, ObjectFolder folder, Volume volume, Holdings holdings)
      throws IOException {
    this.identity = Copy.newBuilder().setPeer(peer).setDisk(folder.diskId()).build();
    this.folder = folder;
    this.volume = volume;
    this.holdings = holdings;
    readings = new Readings(volume);
    runs = new OpenRuns(folder, holdings);
    shipped = new ShippedCopies(folder.objects.resolveSibling("shipped"), holdings::roomForShipped);
    folder.listDamaged().forEach(id -> aside.add(id, folder.damagedFileOf(id), null));
    for (long id : folder.list()) {
      try {
        holdings.add(id, volume.size(folder.fileOf(id)), () -> true);
      } catch (IOException e) {
        log.warn("This PC's copy of object {} can't be read: {}", ObjectIds.name(id), e.toString());
        aside.add(id, folder.fileOf(id), null);
      }
    }
  }

  /** Counts the objects that were looked up to be read, or were written, and other uses. */
  long uses() {
    return uses.get();
  }

  void noteUse() {
    uses.incrementAndGet();
  }

  /** 0 if it isn't held. */
  long sizeOf(long id) {
    return holdings.sizeOf(id);
  }

  @Override
  public Copy identity() {
    return identity;
  }

  @Override
  public @Nullable Path find(long id) {
    uses.incrementAndGet();
    return holdings.contains(id) ? folder.fileOf(id) : null;
  }

  @Override
  public @Nullable Path findAny(long id) {
    Path held = find(id);
    return held != null ? held : shipped.find(id);
  }

  @Override
  public Use use(long id, Runnable failed) {
    return transfers.begin(id, failed);
  }

  @Override
  public Runs readRuns(Runnable failed) {
    uses.incrementAndGet();
    return runs.read(transfers, failed);
  }

  @Override
  public List<Long> objects() {
    return holdings.ids();
  }

  @Override
  public boolean announce(long id) {
    return holdings.announce(id);
  }

  @Override
  public Incoming receive(ObjectRef object) throws IOException {
    return receive(object, () -> true);
  }

  /** For an object that may be ordered deleted before it has arrived. */
  Incoming receive(ObjectRef object, BooleanSupplier wanted) throws IOException {
    return new Arrival(object, wanted);
  }

  @Override
  public void requireRoom(long bytes) throws IOException {
    holdings.requireRoom(bytes);
  }

  @Override
  public void adopt(ObjectRef object, Path file, Writer writer)
      throws IOException, InterruptedException {
    Path temporary = folder.newTemporary();
    if (adoptedSyncFailed || !link(temporary, file)) {
      try (Incoming incoming = receive(object, writer::waits)) {
        read(file).writeTo(incoming::write);
        incoming.commit(writer);
      }
      return;
    }
    try (FileChannel channel = FileChannel.open(temporary, WRITE)) {
      holdings.promise(object.getSize(), 0);
      try {
        read(temporary).checkedBy(ObjectVerifier.ofObject(object.getId())).writeTo(_ -> {});
        syncs.run(object.getSize(), writer, () -> syncAdopted(channel));
        var _ = install(object, temporary, writer::waits);
      } finally {
        holdings.release(object.getSize(), 0);
      }
    } finally {
      folder.discard(temporary);
    }
  }

  private static boolean link(Path link, Path file) throws IOException {
    try {
      Files.createLink(link, file);
      return true;
    } catch (FileSystemException | UnsupportedOperationException e) {
      // The file is on another volume, or this one has no hard links.
      return false;
    }
  }

  private void syncAdopted(FileChannel file) throws IOException {
    try {
      volume.syncFile(file);
    } catch (IOException e) {
      adoptedSyncFailed = true;
      throw e;
    }
  }

  @Override
  public Condition check(long id) throws InterruptedException {
    return check(new Examination(id));
  }

  @Override
  public Condition check(long id, LongConsumer digest) throws InterruptedException {
    return check(new Examination(id, null, copy -> digest.accept(copy.digest())));
  }

  /** The same, but the copy must also open with its key. */
  void checkSeal(SealCheck seal) throws InterruptedException {
    var _ = check(new Examination(seal.getObject().getId(), seal, null));
  }

  Condition check(Examination examination) throws InterruptedException {
    long id = examination.id();
    if (!holdings.contains(id)) {
      // Its lock may be held by an unlinking that hangs.
      return Condition.ABSENT;
    }
    locks.lock(id);
    try {
      return checkLocked(examination);
    } finally {
      locks.unlock(id);
    }
  }

  /** The same, but it passes over a copy that another thread is busy with. */
  void checkUnlessBusy(long id) throws InterruptedException {
    if (holdings.contains(id) && locks.lockIfSoonFree(id)) {
      try {
        var _ = checkLocked(new Examination(id));
      } finally {
        locks.unlock(id);
      }
    }
  }

  /** Reads a copy that was set aside, and has it count again if it is sound. */
  Condition checkAgain(long id) throws InterruptedException {
    if (!locks.lockIfSoonFree(id)) {
      return Condition.UNREADABLE;
    }
    try {
      Path file = aside.fileOf(id);
      if (file == null || holdings.contains(id)) {
        discardSetAside(id);
        return Condition.ABSENT;
      }
      IOException fault = faultOf(new Examination(id, aside.sealOf(id), null), file);
      if (fault instanceof DamagedObjectException.TrailingBytes grown) {
        // None of the object's bytes goes. The next reading says whether the copy counts again.
        try (FileChannel copy = FileChannel.open(file, WRITE)) {
          volume.syncFile(copy.truncate(grown.end()));
        }
      }
      if (fault != null) {
        return conditionFor(fault);
      }
      long size = volume.size(file);
      if (!file.equals(folder.fileOf(id))) {
        folder.release(id);
      }
      aside.remove(id);
      holdings.add(id, size, () -> true);
      holdings.announce(id);
      log.info("This PC's copy of object {} is sound after all", ObjectIds.name(id));
      return Condition.SOUND;
    } catch (IOException e) {
      return Condition.UNREADABLE;
    } finally {
      locks.unlock(id);
    }
  }

  /** The objects stop being held at once; their files go on {@code background}. */
  void delete(List<Long> ids, ExecutorService background) {
    ids.forEach(holdings::remove);
    unlinkUnlessHeld(ids, background);
  }

  /** Until it is closed, none of these files that is still held is unlinked. */
  Use lend(Set<Long> ids, ExecutorService background) {
    loans.begin(ids);
    return () -> unlinkUnlessHeld(loans.end(ids), background);
  }

  /** For copies that were set aside. Any that has been found sound or replaced is spared. */
  void unlinkUnlessHeld(List<Long> ids, ExecutorService background) {
    if (ids.isEmpty()) {
      return;
    }
    var _ =
        background.submit(
            () -> {
              for (long id : ids) {
                unlinkUnlessHeld(id);
              }
              return ids;
            });
  }

  /** The object may have been written again since it was deleted. */
  private void unlinkUnlessHeld(long id) throws InterruptedException {
    locks.lock(id);
    try {
      runs.forget(id);
      discardSetAside(id);
      if (!holdings.contains(id) && !loans.putsOffUnlinking(id)) {
        folder.discard(folder.fileOf(id));
      }
    } finally {
      locks.unlock(id);
    }
  }

  /** Its place among the objects is left alone, since a sound copy may have taken it. */
  private void discardSetAside(long id) {
    if (aside.remove(id)) {
      folder.discard(folder.damagedFileOf(id));
    }
  }

  /** Returns false if the same bytes were here already, and the file has been left where it was. */
  private boolean install(ObjectRef object, Path synced, BooleanSupplier wanted)
      throws IOException, InterruptedException {
    long id = object.getId();
    uses.incrementAndGet();
    locks.lock(id);
    try {
      // Objects are immutable: a good copy is never replaced, so no writer can overwrite another's.
      if (checkLocked(new Examination(id)) == Condition.SOUND && holdings.contains(id)) {
        if (Files.mismatch(synced, folder.fileOf(id)) >= 0) {
          throw new IOException("it has another object of the id " + ObjectIds.name(id));
        }
        return false;
      }
      boolean added = false;
      try {
        runs.forget(id);
        folder.install(synced, id);
        readings.forget(folder.fileOf(id));
        added = holdings.add(id, object.getSize(), wanted);
      } finally {
        // If the rename failed, what is there is a copy that was set aside.
        if (!added && Files.notExists(synced)) {
          folder.discard(folder.fileOf(id));
        }
      }
      if (!added) {
        throw new IOException("the object was deleted as it arrived");
      }
      discardSetAside(id);
      return true;
    } finally {
      locks.unlock(id);
    }
  }

  private Condition checkLocked(Examination examination) throws InterruptedException {
    long id = examination.id();
    if (!holdings.contains(id)) {
      return Condition.ABSENT;
    }
    runs.forget(id);
    Path file = folder.fileOf(id);
    IOException fault = faultOf(examination, file) == null ? null : faultOf(examination, file);
    if (fault == null) {
      return Condition.SOUND;
    }
    // First, so that no report has the copy neither held nor set aside.
    aside.add(id, file, examination.seal());
    Condition found = conditionFor(fault);
    if (!holdings.removeAsDamaged(id, found == Condition.DAMAGED && examination.seal() != null)) {
      aside.remove(id);
      return Condition.ABSENT;
    }
    if (found == Condition.UNREADABLE) {
      transfers.fail(id);
    }
    log.warn(
        "This PC's copy of object {} {}, and is set aside for repair to replace: {}",
        ObjectIds.name(id),
        found == Condition.DAMAGED ? "is damaged" : "can't be read",
        fault.getMessage());
    if (found == Condition.DAMAGED) {
      aside.add(id, folder.quarantine(id), examination.seal());
    }
    return found;
  }

  private static Condition conditionFor(IOException fault) {
    return fault instanceof DamagedObjectException ? Condition.DAMAGED : Condition.UNREADABLE;
  }

  private @Nullable IOException faultOf(Examination examination, Path file)
      throws InterruptedException {
    try {
      readings.await(
          file,
          gotBytes -> {
            try (FileChannel copy = volume.openToRead(file)) {
              examination.run(copy, gotBytes);
            }
          });
      return null;
    } catch (IOException e) {
      return e;
    }
  }

  private Bytes read(Path file) {
    return sink -> {
      try (FileChannel channel = volume.openToRead(file)) {
        Bytes.of(channel).writeTo(sink);
      }
    };
  }

  /** An object that is being written to a temporary file. */
  private final class Arrival implements Incoming {
    private final ObjectRef object;
    private final BooleanSupplier wanted;
    private final ObjectVerifier verifier;
    private final Path temporary = folder.newTemporary();
    private final FileChannel file;
    private long left;
    private boolean installed;

    Arrival(ObjectRef object, BooleanSupplier wanted) throws IOException {
      this.object = object;
      this.wanted = wanted;
      verifier = ObjectVerifier.ofObject(object.getId());
      left = object.getSize();
      holdings.promise(left, left);
      try {
        file = FileChannel.open(temporary, CREATE_NEW, WRITE);
      } catch (IOException e) {
        holdings.release(left, left);
        throw e;
      }
    }

    @Override
    public void write(ByteBuffer bytes) throws IOException {
      ByteBuffer written = bytes.duplicate();
      holdings.willWrite(bytes.remaining());
      left -= bytes.remaining();
      while (bytes.hasRemaining()) {
        file.write(bytes);
      }
      // Checked afterwards, so that no change in memory can come between the check and the write.
      verifier.update(written);
    }

    @Override
    public void commit(Writer writer) throws IOException, InterruptedException {
      verifier.finish();
      if (left != 0) {
        throw new DamagedObjectException(object.getId(), "it is not of the size that was stated");
      }
      syncs.run(object.getSize(), writer, () -> volume.syncFile(file));
      file.close();
      installed = install(object, temporary, wanted);
    }

    @Override
    public void close() throws IOException {
      holdings.release(object.getSize(), left);
      try {
        file.close();
      } finally {
        if (!installed) {
          folder.discard(temporary);
        }
      }
    }
  }
}
