package org.deskfarm.client.backup;

import static org.deskfarm.format.wire.Refusal.Reason.CHANGED;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.deskfarm.client.Crew;
import org.deskfarm.client.Progress;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.ObjectRef;

/** During one turn, copies the chunks that a folder lacks, and replaces those found damaged. */
final class ChunkCopier {
  final Rota rota;

  private final BackupSource source;
  private final ChunkFiles files;
  private final EarlierMoments earlier;
  private final FolderTurn turn;
  private final Crew crew;
  private final Map<Long, ChunkFiles.Listed> listed;
  private final Set<Long> marked = ConcurrentHashMap.newKeySet();

  /** Read or written in this turn, and opened with their keys. */
  private final Set<Long> sound = ConcurrentHashMap.newKeySet();

  private final AtomicLong copiedBytes = new AtomicLong();
  private final AtomicLong replaced = new AtomicLong();

  ChunkCopier(
      BackupSource source,
      ChunkFiles files,
      EarlierMoments earlier,
      FolderTurn turn,
      Crew crew,
      boolean verify)
      throws IOException, InterruptedException {
    this.source = source;
    this.files = files;
    this.earlier = earlier;
    this.turn = turn;
    this.crew = crew;
    listed = files.list(crew);
    marked.addAll(files.marked());
    long bytes = listed.values().stream().mapToLong(ChunkFiles.Listed::size).sum();
    rota = Rota.of(earlier.nextNumber(), bytes, verify);
  }

  long copiedBytes() {
    return copiedBytes.get();
  }

  long replaced() {
    return replaced.get();
  }

  Set<Long> listed() {
    return listed.keySet();
  }

  boolean wasListed(long id) {
    return listed.containsKey(id);
  }

  /**
   * Returns once the folder has them all, synced.
   *
   * @throws Refused if one has been purged. Nothing keeps a moment's objects, so a later must do
   */
  void supply(List<Moment.Needed> objects, Progress progress)
      throws IOException, InterruptedException {
    long total = Moment.bytesOf(objects);
    var done = new AtomicLong();
    Queue<Moment.Needed> outOfReach = new ConcurrentLinkedQueue<>();
    for (Moment.Needed needed : objects) {
      crew.start(
          2 * needed.object().getSize(),
          () -> {
            if (!isTrusted(needed) && !supply(needed, outOfReach.isEmpty())) {
              outOfReach.add(needed);
            }
            progress.update(done.addAndGet(needed.object().getSize()), total);
          });
    }
    crew.finish();
    requireNone(outOfReach);
    files.sync();
    requireListed(objects);
    for (long id : marked.stream().filter(sound::contains).toList()) {
      files.unmark(id, turn);
      marked.remove(id);
    }
  }

  /** Reads the chunks on the rota but for these, and returns the damaged ones. */
  Set<Long> damagedBesides(LongSet supplied) throws IOException, InterruptedException {
    Set<Long> damaged = ConcurrentHashMap.newKeySet();
    for (var file : listed.entrySet()) {
      long id = file.getKey();
      if (rota.hasChunk(id) && !supplied.contains(id)) {
        crew.start(
            file.getValue().size(),
            () -> {
              if (!ChunkCheck.checksums(id).passes(files.read(id))) {
                mark(id);
                damaged.add(id);
              }
            });
      }
    }
    crew.finish();
    return damaged;
  }

  /**
   * For chunks whose keys are not to hand. Takes out of the set those that the cluster still had.
   */
  void mend(Set<Long> damaged) throws IOException, InterruptedException {
    // Without a key, nothing tells this cluster's object from another's of the same id.
    if (damaged.isEmpty() || !earlier.areAllOwn()) {
      return;
    }
    for (ObjectRef object : source.known(List.copyOf(damaged))) {
      if (copy(object, ChunkCheck.checksums(object.getId()), false)) {
        damaged.remove(object.getId());
      }
    }
    files.sync();
  }

  private boolean isTrusted(Moment.Needed needed) {
    ChunkFiles.Listed file = listed.get(needed.id());
    return sound.contains(needed.id())
        || (file != null
            && file.size() == needed.object().getSize()
            && earlier.vouchFor(file)
            && !marked.contains(needed.id())
            && !rota.hasChunk(needed.id()));
  }

  private boolean supply(Moment.Needed needed, boolean patiently)
      throws IOException, InterruptedException {
    ByteBuffer there = files.read(needed.id());
    if (!needed.passes(there)) {
      if (!earlier.areAllOwn() && ChunkCheck.checksums(needed.id()).passes(there)) {
        throw new IOException(
            "%s is another cluster's chunk, and %s has one of the same name. Back up to another folder"
                .formatted(files.pathOf(needed.id()), needed.path()));
      }
      if (wasListed(needed.id())) {
        mark(needed.id());
      }
      if (!copy(needed.object(), needed, patiently)) {
        return false;
      }
    }
    sound.add(needed.id());
    return true;
  }

  private void mark(long id) throws IOException {
    if (marked.add(id)) {
      files.mark(id, turn);
    }
  }

  private boolean copy(ObjectRef object, ChunkCheck check, boolean patiently)
      throws IOException, InterruptedException {
    ByteBuffer bytes = source.fetch(object, check, patiently);
    if (bytes != null) {
      files.write(object.getId(), bytes, turn);
      copiedBytes.addAndGet(object.getSize());
      replaced.addAndGet(wasListed(object.getId()) ? 1 : 0);
    }
    return bytes != null;
  }

  private void requireNone(Queue<Moment.Needed> outOfReach)
      throws IOException, InterruptedException {
    List<Long> ids = outOfReach.stream().map(Moment.Needed::id).toList();
    if (ids.isEmpty()) {
      return;
    }
    if (source.known(ids).size() < ids.size()) {
      throw new Refused(CHANGED, "files kept being purged during the backup; run it again");
    }
    long damaged = ids.stream().filter(marked::contains).count();
    throw new IOException(
        "the backup is unfinished: %d chunks can't be read now, one of them in %s.%s The rest is copied; see `deskfarm fsck`, and run it again"
            .formatted(
                ids.size(),
                outOfReach.element().path(),
                damaged == 0 ? "" : " The backup's own copies of " + damaged + " are damaged."));
  }

  /** A backup can take days, and a turn keeps out only other backups. */
  private void requireListed(List<Moment.Needed> objects) throws IOException, InterruptedException {
    turn.requireHeld();
    Map<Long, ChunkFiles.Listed> now = files.list(crew);
    for (Moment.Needed needed : objects) {
      ChunkFiles.Listed file = now.get(needed.id());
      if (file == null || file.size() != needed.object().getSize()) {
        throw new IOException(
            "the backup is unfinished: %s went or changed while it ran. Run it again"
                .formatted(files.pathOf(needed.id())));
      }
    }
  }
}
