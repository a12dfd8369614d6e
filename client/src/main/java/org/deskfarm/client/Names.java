package org.deskfarm.client;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.format.wire.BackupFolder;
import org.deskfarm.format.wire.BackupNote;
import org.deskfarm.format.wire.EmptyTrash;
import org.deskfarm.format.wire.Entry;
import org.deskfarm.format.wire.ErasureReport;
import org.deskfarm.format.wire.FolderSnapshot;
import org.deskfarm.format.wire.Fsck;
import org.deskfarm.format.wire.FsckReport;
import org.deskfarm.format.wire.KeepSchemas;
import org.deskfarm.format.wire.ListFiles;
import org.deskfarm.format.wire.Move;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.OpenFiles;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.Restore;
import org.deskfarm.format.wire.SnapshotChange;
import org.deskfarm.format.wire.StampedFile;
import org.deskfarm.format.wire.StoreReply;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.TableDrop;
import org.deskfarm.format.wire.TableVersion;
import org.deskfarm.format.wire.UserUsage;

/** The store's names. Each call sees them at one moment, and the coordinator may refuse it. */
public final class Names {
  private static final int MOST_TRIES = 20;
  private static final long PAUSE_MILLIS = 250;

  private final Requests requests;

  Names(Requests requests) {
    this.requests = requests;
  }

  public List<Entry> list(String path) throws Unreachable, InterruptedException {
    return list(ListFiles.newBuilder().setPath(path));
  }

  /** The files and folders that a name or pattern means, and not what is in them. */
  public List<Entry> find(String path) throws Unreachable, InterruptedException {
    return list(ListFiles.newBuilder().setPath(path).setItself(true));
  }

  private List<Entry> list(ListFiles.Builder list) throws Unreachable, InterruptedException {
    return pages(StoreRequest.newBuilder().setList(list)).stream()
        .flatMap(page -> page.getListing().getEntriesList().stream())
        .toList();
  }

  /** Every file under a folder that the user may write to. There are none if it doesn't exist. */
  public List<StampedFile> stamps(String folder) throws Unreachable, InterruptedException {
    return pages(StoreRequest.newBuilder().setListStamps(folder)).stream()
        .flatMap(page -> page.getStamps().getFilesList().stream())
        .toList();
  }

  public void move(String from, String to) throws Unreachable, InterruptedException {
    var move = Move.newBuilder().setFrom(from).setTo(to).setToFolder(to.endsWith("/"));
    ask(StoreRequest.newBuilder().setMove(move));
  }

  /** Returns, for people, which snapshots still hold what was purged; it is empty if none does. */
  public String remove(String path, boolean recursive, boolean purge)
      throws Unreachable, InterruptedException {
    var remove = Remove.newBuilder().setPath(path).setRecursive(recursive).setPurge(purge);
    return pages(StoreRequest.newBuilder().setRemove(remove)).getLast().getNotice();
  }

  /** It is refused as CHANGED while a job is changing the table. */
  public void drop(String path, TableDrop drop) throws Unreachable, InterruptedException {
    ask(StoreRequest.newBuilder().setRemove(Remove.newBuilder().setPath(path).setDrop(drop)));
  }

  public void createSnapshot(String path, String name) throws Unreachable, InterruptedException {
    ask(
        StoreRequest.newBuilder()
            .setChangeSnapshot(SnapshotChange.newBuilder().setPath(path).setName(name)));
  }

  /** What has the path now goes to the trash. Returns a notice, which may be empty. */
  public String restoreSnapshot(String path, String name) throws Unreachable, InterruptedException {
    var change = SnapshotChange.newBuilder().setPath(path).setName(name).setRestore(true);
    return ask(StoreRequest.newBuilder().setChangeSnapshot(change)).getNotice();
  }

  public void removeSnapshot(String path, String name) throws Unreachable, InterruptedException {
    ask(
        StoreRequest.newBuilder()
            .setChangeSnapshot(
                SnapshotChange.newBuilder().setPath(path).setName(name).setRemove(true)));
  }

  /** Has erasures pass over a table's version in a snapshot, or no longer. */
  public void spare(TableVersion version, boolean spared) throws Unreachable, InterruptedException {
    int at = version.getSnapshot().lastIndexOf('@');
    var change =
        SnapshotChange.newBuilder()
            .setPath(version.getSnapshot().substring(0, at))
            .setName(version.getSnapshot().substring(at + 1));
    ask(
        StoreRequest.newBuilder()
            .setChangeSnapshot(
                spared
                    ? change.setSpare(version.getPath())
                    : change.setRelease(version.getPath())));
  }

  /** Those of this path, and of all below it. */
  public List<FolderSnapshot> snapshots(String path) throws Unreachable, InterruptedException {
    return ask(StoreRequest.newBuilder().setListSnapshots(path)).getSnapshots().getSnapshotsList();
  }

  /** What remains of the rows that were erased from the table at this path. */
  public ErasureReport erasures(String table) throws Unreachable, InterruptedException {
    return ask(StoreRequest.newBuilder().setListErasures(table)).getErasures();
  }

  void noteBackups(BackupFolder folder) throws Unreachable, InterruptedException {
    ask(StoreRequest.newBuilder().setNoteBackup(BackupNote.newBuilder().setFolder(folder)));
  }

  /** For an administrator, once the backups that went to this path have been destroyed. */
  public void forgetBackups(Path folder) throws Unreachable, InterruptedException {
    var note = BackupNote.newBuilder().setForget(true);
    note.getFolderBuilder().setPath(folder.toAbsolutePath().normalize().toString());
    ask(StoreRequest.newBuilder().setNoteBackup(note));
  }

  /** Everyone's for an administrator, and otherwise the user's own. */
  public List<UserUsage> usage() throws Unreachable, InterruptedException {
    return ask(StoreRequest.newBuilder().setListUsage(true)).getUsage().getUsersList();
  }

  public List<Entry> trash() throws Unreachable, InterruptedException {
    return list(ListFiles.newBuilder().setPath("/").setTrash(true));
  }

  /** An empty {@code to} restores the old name. */
  public void restore(String path, String to) throws Unreachable, InterruptedException {
    var restore = Restore.newBuilder().setPath(path).setTo(to).setToFolder(to.endsWith("/"));
    ask(StoreRequest.newBuilder().setRestore(restore));
  }

  /**
   * Discards what was removed from this path or from under it. Live files are never touched.
   * Returns what {@link #remove} does.
   */
  public String emptyTrash(String path) throws Unreachable, InterruptedException {
    return ask(StoreRequest.newBuilder().setEmptyTrash(EmptyTrash.newBuilder().setPath(path)))
        .getNotice();
  }

  public FsckReport fsck(String path) throws Unreachable, InterruptedException {
    return fsck(path, List.of());
  }

  FsckReport fsck(String path, List<String> silentPeers) throws Unreachable, InterruptedException {
    return fsck(Fsck.newBuilder().setPath(path).addAllAvoid(silentPeers));
  }

  /** Of the files that a job would read there. */
  public FsckReport fsckInput(String path) throws Unreachable, InterruptedException {
    return fsck(Fsck.newBuilder().setPath(path).setAsInput(true));
  }

  private FsckReport fsck(Fsck.Builder fsck) throws Unreachable, InterruptedException {
    // Each page has the totals so far.
    return pages(StoreRequest.newBuilder().setFsck(fsck)).getLast().getFsck();
  }

  public OpenedFiles open(String path) throws Unreachable, InterruptedException {
    return open(List.of(path));
  }

  OpenedFiles open(List<String> paths) throws Unreachable, InterruptedException {
    return open(
        OpenFiles.newBuilder()
            .setPath(paths.getFirst())
            .addAllMorePaths(paths.subList(1, paths.size())));
  }

  /** With {@code Manifest.columns}. */
  public OpenedFiles openWithColumns(String path) throws Unreachable, InterruptedException {
    return open(withColumns(path));
  }

  /** Likewise, but as {@code OpenFiles.outlines} says. */
  public OpenedFiles outline(String path) throws Unreachable, InterruptedException {
    return open(withColumns(path).setOutlines(true));
  }

  /** What {@code OpenedFiles.version} would be now. */
  public long versionOf(String path) throws Unreachable, InterruptedException {
    return ask(StoreRequest.newBuilder().setVersionOf(path)).getVersion();
  }

  /** With the lists of what syncs have loaded into a table. */
  public OpenedFiles openWithLoads(String table) throws Unreachable, InterruptedException {
    return open(OpenFiles.newBuilder().setPath(table).setOutlines(true).setLoads(true));
  }

  /** Outlines of the files that have outdated verdicts: all, or those that the user may renew. */
  public OpenedFiles outdated(List<String> paths, boolean renewable)
      throws Unreachable, InterruptedException {
    return open(
        OpenFiles.newBuilder()
            .setPath(paths.getFirst())
            .addAllMorePaths(paths.subList(1, paths.size()))
            .setUnpacked(true)
            .setOutlines(true)
            .setOutdated(true)
            .setRenewable(renewable));
  }

  /** Those of the files there that start so, with their columns and all their chunks. */
  public OpenedFiles openSome(String path, List<Long> starts)
      throws Unreachable, InterruptedException {
    return open(withColumns(path).addAllStarts(starts));
  }

  private static OpenFiles.Builder withColumns(String path) {
    return OpenFiles.newBuilder().setPath(path).setColumns(true).setUnpacked(true);
  }

  public void keep(KeepSchemas schemas) throws Unreachable, InterruptedException {
    ask(StoreRequest.newBuilder().setKeepSchemas(schemas));
  }

  /** With kept states too, whose copies can be checked but not read. */
  OpenedFiles openForCheck(String path) throws Unreachable, InterruptedException {
    return open(OpenFiles.newBuilder().setPath(path).setKeptStates(true).setUnpacked(true));
  }

  /** With the stored text of compressed files. */
  public OpenedFiles openWithText(String path) throws Unreachable, InterruptedException {
    return open(OpenFiles.newBuilder().setPath(path).setUnpacked(true));
  }

  /** Likewise, but only once the names and tags are as safe as a put's. */
  OpenedFiles openForPut(String path) throws Unreachable, InterruptedException {
    return open(OpenFiles.newBuilder().setPath(path).setUnpacked(true).setForPut(true));
  }

  private OpenedFiles open(OpenFiles.Builder open) throws Unreachable, InterruptedException {
    var opened = OpenedFiles.newBuilder();
    for (StoreReply reply : pages(StoreRequest.newBuilder().setOpen(open))) {
      OpenedFiles.Builder page = reply.getOpened().toBuilder();
      if (page.getContinued()) {
        int last = opened.getFilesCount() - 1;
        NamedFile.Builder file = opened.getFiles(last).toBuilder();
        file.getManifestBuilder().addAllChunks(page.getFiles(0).getManifest().getChunksList());
        opened.setFiles(last, file);
        page.removeFiles(0).clearContinued();
      }
      opened.mergeFrom(page.build());
    }
    return opened.build();
  }

  /** The whole answer. Starts again if the leader lost its place, or the names changed under it. */
  private List<StoreReply> pages(StoreRequest.Builder request)
      throws Unreachable, InterruptedException {
    for (int tries = 1; ; tries++) {
      try {
        List<StoreReply> pages = new ArrayList<>(List.of(ask(request)));
        while (pages.getLast().hasMore()) {
          pages.add(ask(StoreRequest.newBuilder().setNextPage(pages.getLast().getMore())));
        }
        return pages;
      } catch (Refused refused) {
        if (refused.reason() != Refusal.Reason.CHANGED || tries == MOST_TRIES) {
          throw refused;
        }
        // It may have no room for another long answer until some have been read.
        Thread.sleep((tries - 1) * PAUSE_MILLIS);
      }
    }
  }

  private StoreReply ask(StoreRequest.Builder request) throws Unreachable, InterruptedException {
    return requests.ask(Request.newBuilder().setStore(request)).getStore();
  }
}
