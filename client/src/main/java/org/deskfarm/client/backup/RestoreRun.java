package org.deskfarm.client.backup;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToIntFunction;
import org.deskfarm.client.Crew;
import org.deskfarm.client.Progress;
import org.deskfarm.client.RetryPacer;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.store.state.Footprint;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.Replication;
import org.deskfarm.format.wire.BackupFolder;
import org.deskfarm.format.wire.BackupNote;
import org.deskfarm.format.wire.Location;
import org.deskfarm.format.wire.OpenFiles;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.RestoreBegin;
import org.deskfarm.format.wire.RestoreStep;
import org.deskfarm.format.wire.RestoredObjects;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.StoredObject;
import org.deskfarm.net.Authority;
import org.deskfarm.net.SealOpener;
import org.deskfarm.transfer.Transfers;
import org.jspecify.annotations.Nullable;

/**
 * One restore: the objects that the cluster lacks, and then the catalogue. It can be cut short and
 * run again.
 */
public final class RestoreRun {
  private static final int OBJECTS_PER_RECORD = 100;

  private static final int MOST_ROUNDS = 5;

  /** Seats take minutes to shorten their logs. */
  private static final int MOST_SECONDS_FOR_ROOM = 1_800;

  /** {@code damaged} are the files that lack a chunk. */
  public record Done(String moment, long bytes, long sentBytes, SortedSet<String> damaged) {}

  private final Requests requests;
  private final Transfers transfers;
  private final Path path;
  private final long run = new SecureRandom().nextLong() | 1;
  private final BlockingQueue<StoredObject> unlogged = new LinkedBlockingQueue<>();
  private final Set<Long> lost = ConcurrentHashMap.newKeySet();
  private final AtomicLong sent = new AtomicLong();

  public RestoreRun(Requests requests, Transfers transfers, Path path) {
    this.requests = requests;
    this.transfers = transfers;
    this.path = path;
  }

  /**
   * Returns once the files have their names and their tags.
   *
   * @param wanted the moment's name; null for the latest
   * @param allowDamaged files whose objects the backup has lost get their names too, and can't be
   *     read
   */
  public Done run(Authority old, @Nullable String wanted, boolean allowDamaged, Progress progress)
      throws IOException, InterruptedException {
    var backup = new OpenBackup(Share.REAL, path, SealOpener.ofBackups(old), wanted);
    Moment moment = backup.moment;
    List<Moment.Needed> objects = moment.objects();
    long partBytes = moment.parts().stream().mapToLong(ByteString::size).sum();
    log(
        RestoreStep.newBuilder()
            .setBegin(
                RestoreBegin.newBuilder()
                    .setLastJob(moment.head().getLastJob())
                    .setLastLease(
                        objects.stream()
                            .mapToInt(needed -> ObjectIds.lease(needed.id()))
                            .max()
                            .orElse(0))
                    .setFootprint(
                        Footprint.ofRestore(
                            moment.head().getFootprint(), objects.size(), partBytes))));
    noteFolders(moment.head().getFoldersList());
    send(lacking(objects, Location::getPresentCount), backup, progress);
    // Nothing repairs an object that has no name, and disks fail meanwhile. What seemed lost is
    // also tried again.
    for (int round = 1; round < MOST_ROUNDS; round++) {
      long before = sent.get();
      send(lacking(objects, at -> at.getPresentCount() + at.getAwayCount()), backup, progress);
      if (sent.get() == before) {
        break;
      }
    }
    SortedSet<String> damaged = moment.filesWith(lost);
    if (!damaged.isEmpty() && !allowDamaged) {
      throw new IOException(
          "nothing has its name yet, since the backup's copy of %s is missing or damaged%s. With --allow-damaged, all else is restored"
              .formatted(
                  damaged.first(),
                  damaged.size() == 1 ? "" : ", and " + (damaged.size() - 1) + " more"));
    }
    long toCome = moment.head().getFootprint() + partBytes;
    for (ByteString part : moment.parts()) {
      logWhenRoom(RestoreStep.newBuilder().setPart(part).setFootprint(toCome));
      toCome -= part.size();
    }
    log(RestoreStep.newBuilder().setFinish(!damaged.isEmpty()));
    awaitTags();
    return new Done(backup.name, Moment.bytesOf(objects), sent.get(), damaged);
  }

  /** This folder and the old cluster's others have whatever rows the new one will erase. */
  private void noteFolders(List<BackupFolder> known) throws IOException, InterruptedException {
    var cluster = new ClusterSource(requests, transfers);
    for (BackupFolder folder : known) {
      cluster.note(BackupNote.newBuilder().setFolder(folder.toBuilder().clearOldest()).build());
    }
    var own = BackupNote.newBuilder();
    own.getFolderBuilder()
        .setIdentity(KnownFolders.identity(Share.REAL, path))
        .setPath(path.toAbsolutePath().normalize().toString());
    cluster.note(own.build());
  }

  /** The answer's first page comes only then, as a put's last answer does. */
  private void awaitTags() throws IOException, InterruptedException {
    var all = OpenFiles.newBuilder().setPath(Paths.ROOT).setForPut(true);
    try {
      requests.ask(Request.newBuilder().setStore(StoreRequest.newBuilder().setOpen(all)));
    } catch (Refused untagged) {
      throw new IOException(
          "the files are restored, but keep the backup, since PCs have yet to sync their tags",
          untagged);
    }
  }

  private List<Moment.Needed> lacking(List<Moment.Needed> objects, ToIntFunction<Location> copies)
      throws IOException, InterruptedException {
    var arrived = new Long2ObjectOpenHashMap<Location>();
    transfers
        .locate(objects.stream().map(Moment.Needed::id).toList())
        .getLocationsList()
        .forEach(location -> arrived.put(location.getObject().getId(), location));
    List<Moment.Needed> lacking = new ArrayList<>();
    for (Moment.Needed needed : objects) {
      Location location = arrived.get(needed.id());
      if (location != null && location.getObject().getSize() != needed.object().getSize()) {
        throw new IOException(
            "a restore of another cluster's backup has begun here; found a new cluster for this"
                + " one");
      } else if (location == null || copies.applyAsInt(location) < Replication.COPIES) {
        lacking.add(needed);
      }
    }
    return lacking;
  }

  private void send(List<Moment.Needed> objects, OpenBackup backup, Progress progress)
      throws IOException, InterruptedException {
    long total = sent.get() + Moment.bytesOf(objects);
    try (var crew = new Crew(Crew.transferBudget())) {
      for (Moment.Needed needed : objects) {
        crew.start(
            needed.object().getSize(),
            () -> {
              unlogged.add(send(needed, backup));
              progress.update(sent.get(), total);
            });
        if (unlogged.size() >= OBJECTS_PER_RECORD) {
          logArrived();
        }
      }
      crew.finish();
    }
    logArrived();
  }

  private StoredObject send(Moment.Needed needed, OpenBackup backup)
      throws IOException, InterruptedException {
    ByteBuffer kept = backup.read(needed);
    // It may have arrived before the backup's copy was damaged.
    ByteBuffer bytes =
        kept != null
            ? kept
            : new ClusterSource(requests, transfers).fetch(needed.object(), needed, false);
    if (bytes == null) {
      lost.add(needed.id());
      return StoredObject.newBuilder().setObject(needed.object()).build();
    }
    StoredObject stored =
        RetryPacer.whileUnavailable(
            () -> transfers.store(needed.object(), bytes.duplicate(), Purpose.FILE));
    lost.remove(needed.id());
    sent.addAndGet(needed.object().getSize());
    return stored;
  }

  private void logArrived() throws IOException, InterruptedException {
    List<StoredObject> arrived = new ArrayList<>();
    unlogged.drainTo(arrived);
    log(RestoreStep.newBuilder().setObjects(RestoredObjects.newBuilder().addAllObjects(arrived)));
  }

  private void logWhenRoom(RestoreStep.Builder step) throws IOException, InterruptedException {
    for (int pauses = 0; ; pauses++) {
      try {
        log(step);
        return;
      } catch (Refused refused) {
        if (refused.reason() != Refusal.Reason.UNAVAILABLE || pauses == MOST_SECONDS_FOR_ROOM) {
          throw refused;
        }
        Thread.sleep(Duration.ofSeconds(1));
      }
    }
  }

  private void log(RestoreStep.Builder step) throws IOException, InterruptedException {
    requests.ask(
        Request.newBuilder().setStore(StoreRequest.newBuilder().setRestoreStep(step.setRun(run))));
  }
}
