package org.deskfarm.client.backup;

import static org.deskfarm.format.wire.Refusal.Reason.CHANGED;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.deskfarm.client.Crew;
import org.deskfarm.client.Progress;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests;
import org.deskfarm.format.wire.BackupNote;
import org.deskfarm.net.CatalogueSeal;
import org.deskfarm.net.Credentials;
import org.deskfarm.transfer.Transfers;

/**
 * One backup: the objects that a folder lacks, and then the moment of the catalogue that needs
 * them. If it returns, that moment restores.
 */
public final class BackupRun {
  private static final int MOST_MOMENTS = 20;

  /** What a backup may be asked to do besides. */
  public enum Extra {
    /** Read all that earlier backups wrote, and not only a share of it. */
    VERIFY,
    /** Then delete the earlier backups. */
    PRUNE,
    /** Accept another folder than those that this path has led to before. */
    NEW_FOLDER
  }

  /**
   * {@code copiedBytes} are those that the folder lacked, and {@code damage} is earlier moments'.
   */
  public record Done(
      String moment, long bytes, long copiedBytes, List<String> notices, List<String> damage) {}

  private final BackupSource source;
  private final CatalogueSeal seal;
  private final Share share;
  private final Path folder;
  private final int budget;
  private final KnownFolders known;
  private final MomentFiles moments;
  private final ChunkFiles chunks;

  /** {@code memory} is the file in which this PC notes the folders that it has used. */
  public BackupRun(
      Requests requests, Transfers transfers, Credentials admin, Path folder, Path memory) {
    this(
        new ClusterSource(requests, transfers),
        new CatalogueSeal(admin),
        Share.REAL,
        folder,
        memory,
        Crew.transferBudget());
  }

  BackupRun(
      BackupSource source, CatalogueSeal seal, Share share, Path folder, Path memory, int budget) {
    this.source = source;
    this.seal = seal;
    this.share = share;
    this.folder = folder;
    this.budget = budget;
    known = new KnownFolders(share, folder, memory);
    moments = new MomentFiles(share, folder);
    chunks = new ChunkFiles(share, folder);
  }

  /** Takes a later moment if one's files are purged meanwhile. */
  public Done run(Set<Extra> extras, Progress progress) throws IOException, InterruptedException {
    if (!extras.contains(Extra.NEW_FOLDER)) {
      known.requireKnown();
    }
    share.makeFolders(folder);
    try (FolderTurn turn = FolderTurn.take(share, folder);
        var crew = new Crew(budget)) {
      try {
        return run(extras, progress, turn, crew);
      } catch (IOException e) {
        // A lost turn shows as a missing file, and is the better explanation.
        turn.requireHeld();
        throw e;
      }
    }
  }

  private Done run(Set<Extra> extras, Progress progress, FolderTurn turn, Crew crew)
      throws IOException, InterruptedException {
    // Only now, so that a later number means a later moment.
    BackupSource.Taken taken = source.take();
    List<Moment.Needed> objects = taken.moment().objects();
    moments.makeFolder();
    var earlier = new EarlierMoments(moments, seal, taken.history());
    requireWelcome(earlier, taken.history(), objects, extras.contains(Extra.PRUNE));
    List<String> notices = new ArrayList<>();
    var note = BackupNote.newBuilder();
    note.getFolderBuilder()
        .setIdentity(
            known.adopt(
                extras.contains(Extra.NEW_FOLDER), earlier.names.isEmpty(), turn, notices::add))
        .setPath(folder.toAbsolutePath().normalize().toString())
        .setOldest(earlier.names.isEmpty() ? taken.serial() : 0);
    source.note(note.build());
    chunks.makeFolders();
    share.syncFolder(folder);

    var copier =
        new ChunkCopier(source, chunks, earlier, turn, crew, extras.contains(Extra.VERIFY));
    EarlierMoments judged = earlier;
    for (int tries = 1; ; tries++) {
      try {
        copier.supply(objects, progress);
        break;
      } catch (Refused refused) {
        if (refused.reason() != CHANGED || tries == MOST_MOMENTS) {
          throw refused;
        }
        taken = source.take();
        objects = taken.moment().objects();
        // The catalogue may have been recovered since.
        judged = new EarlierMoments(moments, seal, taken.history());
        requireWelcome(judged, taken.history(), objects, extras.contains(Extra.PRUNE));
      }
    }
    requireNoMomentBut(earlier.names);
    LongSet ids = LongOpenHashSet.toSet(objects.stream().mapToLong(Moment.Needed::id));
    String name = moments.write(earlier.nextNumber(), taken, ids, seal, turn);

    List<String> damage = List.of();
    var inherited = new InheritedMoments(share, folder, moments);
    if (extras.contains(Extra.PRUNE)) {
      if (!judged.areAllOwn()) {
        throw new IOException(
            "backup %s is written, but nothing was pruned, since a restore point is damaged: it seems that %s. Delete it if nobody needs it"
                .formatted(name, judged.objection()));
      }
      moments.delete(earlier.names, turn);
      inherited.forget(turn);
      requireNoMomentBut(List.of(name));
      chunks.deleteAllBut(ids, turn);
      note.setPruned(true).getFolderBuilder().setOldest(taken.serial());
      source.note(note.build());
    } else {
      inherited.note(earlier.ofVersion1, copier.listed(), turn);
      damage = EarlierDamage.find(earlier.names, moments, inherited, copier, ids);
    }
    turn.requireHeld();
    if (copier.replaced() > 0) {
      notices.add(
          "replaced %d damaged chunks in %s; check its disk".formatted(copier.replaced(), folder));
    }
    if (taken.history().restoring()) {
      notices.add("a restore is unfinished, and its files are not in this backup");
    }
    return new Done(name, Moment.bytesOf(objects), copier.copiedBytes(), notices, damage);
  }

  /**
   * A cluster that was restored from here has some of these objects, and may add to them. It may be
   * only a drill, so it never prunes the other's moments.
   */
  private void requireWelcome(
      EarlierMoments earlier,
      BackupSource.History history,
      List<Moment.Needed> objects,
      boolean prune)
      throws IOException {
    if (history.restoring() && earlier.mayBeBeingRestored()) {
      throw new IOException(
          "a restore is unfinished. Run `deskfarm admin restore` again first, or back up to a new"
              + " folder");
    } else if (earlier.areAllOthers() && !opensAny(objects)) {
      throw earlier.refusal("Restore that into a new cluster first, or back up to another folder");
    } else if (prune && !earlier.areAllOwn() && !(known.isKnown() && earlier.areOwnOrDamaged())) {
      throw earlier.refusal(
          "Leave out --prune, or delete such restore points if nobody needs them");
    }
  }

  /** A name proves nothing: before 0.3.0, every cluster numbered its objects alike. */
  private boolean opensAny(List<Moment.Needed> objects) throws IOException {
    for (Moment.Needed needed : objects) {
      if (needed.passes(chunks.read(needed.id()))) {
        return true;
      }
    }
    return false;
  }

  /** Release 0.4.0 takes no turns, and people copy files. */
  private void requireNoMomentBut(List<String> expected) throws IOException {
    if (!Set.copyOf(expected).containsAll(moments.list())) {
      throw new IOException(
          "the backup is unfinished: something else has written a restore point to %s. Run it again"
              .formatted(folder));
    }
  }
}
