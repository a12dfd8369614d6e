package org.deskfarm.core.store.state;

import static java.util.Objects.requireNonNull;
import static org.deskfarm.format.wire.Refusal.Reason.INVALID;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.WorkBudget;
import org.deskfarm.format.object.ChunkKeys;
import org.deskfarm.format.schema.FilePlace;
import org.deskfarm.format.schema.Judgements;
import org.deskfarm.format.wire.Entry;
import org.deskfarm.format.wire.ListFiles;
import org.deskfarm.format.wire.Listing;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.Naming;
import org.deskfarm.format.wire.OpenFiles;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.format.wire.StampedFile;
import org.deskfarm.format.wire.StampedFiles;
import org.deskfarm.format.wire.StoreReply;

/** Opens and lists names and patterns, as they are at the moment of the call. */
public final class Reads {
  private static final int ENTRIES_PER_PAGE = 10_000;

  /** {@link Paths#join} charges for a long one. */
  private static final long USUAL_PATH_BYTES = 200;

  /** Listing so many costs less than a second request would. */
  private static final int FEW_CHUNKS = 1_000;

  private Reads() {}

  /** Each name or pattern in turn gives its files, in the order of their paths. */
  public static PagedAnswers.Answer open(OpenFiles request, Namespace names, Identity user) {
    List<String> typed = new ArrayList<>(request.getMorePathsList());
    typed.addFirst(request.getPath());
    var opened = OpenedFiles.newBuilder();
    var files = new FileList.Builder();
    Queue<String> emptyFolders = new ArrayDeque<>();
    Consumer<String> noteEmpty =
        path -> {
          WorkBudget.make(USUAL_PATH_BYTES);
          // A put would leave a placeholder where it is.
          Inode folder = request.getForPut() ? names.find(path) : null;
          if (folder == null || !MissingParts.isPlaceholder(folder)) {
            emptyFolders.add(path);
          }
        };
    var walk =
        new TreeWalk(files, (_, _) -> true, noteEmpty).withKeptStates(request.getKeptStates());
    List<String> snapshots = names.selection(user).snapshotsOf(typed);
    for (String each : typed) {
      Selection selection = names.selection(user);
      var matches =
          request.getKeptStates() ? selection.readableParts(each) : selection.matches(each);
      selection.tableLogs().stream().limit(1).forEach(opened::addTableLogs);
      if (request.getColumns()) {
        matches.forEach(TableFolder::requireSomePart);
      }
      matches.forEach(walk::add);
      opened.setVersion(opened.getVersion() + selection.openedVersion());
      String base = matches.isEmpty() ? Paths.ROOT : Selection.base(each, matches.firstKey());
      opened.setInSnapshot(names.snapshots.holding(base) != null);
      opened.setBase(base).setFolder(requireNonNull(names.findReadable(base)).isFolder());
    }
    FileList all = files.build();
    FileList asked =
        request.getOutdated()
            ? all.only(file -> Judgements.hasOutdatedVerdict(all.manifest(file).head()))
            : all;
    FileList found =
        request.getRenewable() ? renewable(asked, names, names.clearance(user)) : asked;
    Set<Long> starts = Set.copyOf(request.getStartsList());
    boolean outlines = request.getOutlines() && found.chunks() > FEW_CHUNKS;
    return new FilePages(
        starts.isEmpty()
            ? found
            : found.only(file -> starts.contains(found.manifest(file).start()))) {
      @Override
      protected int listed(PackedManifest manifest) {
        boolean outlined = outlines && !(request.getColumns() && manifest.columns().isEmpty());
        return Math.min(manifest.chunkCount(), outlined ? 1 : Integer.MAX_VALUE);
      }

      @Override
      protected void add(String path, PackedManifest manifest, int from, int to) {
        var part =
            all.deadRows().headOf(path, manifest).addAllChunks(manifest.chunks().subList(from, to));
        if (request.getColumns()) {
          part.setColumns(manifest.columns());
        }
        if (part.getTable().hasLoads() && !request.getLoads()) {
          part.getTableBuilder().getLoadsBuilder().clear();
        }
        PackedManifest text = manifest.unpacked();
        NamedFile.Builder file =
            NamedFile.newBuilder()
                .setPath(path)
                .setSnapshotDepth(FilePlace.snapshotDepth(path, snapshots));
        if (listed(manifest) < manifest.chunkCount()) {
          file.setOutlinedChunks((text == null ? manifest : text).chunkCount());
        } else if (request.getUnpacked() && text != null && from == 0) {
          part.getUnpackedBuilder().addAllChunks(text.chunks());
        }
        if (request.getUnpacked() && text != null && from == 0) {
          part.getUnpackedBuilder().setSize(text.size());
        }
        if (request.getKeptStates()) {
          part.clearKey().clearDeadRows();
        }
        opened.addFiles(file.setManifest(ChunkKeys.handOut(part)));
        opened.setContinued(opened.getContinued() || from > 0);
      }

      @Override
      public boolean hasNext() {
        return super.hasNext() || !emptyFolders.isEmpty();
      }

      @Override
      protected StoreReply.Builder page() {
        for (int room = CHUNKS_PER_PAGE * BYTES_PER_CHUNK; room > 0 && !emptyFolders.isEmpty(); ) {
          room -= emptyFolders.element().length();
          opened.addEmptyFolders(emptyFolders.remove());
        }
        var page = StoreReply.newBuilder().setOpened(opened);
        opened.clear();
        return page;
      }
    };
  }

  private static FileList renewable(FileList files, Namespace names, Clearance clearance) {
    return files.only(
        file ->
            names.snapshots.holding(files.path(file)) != null
                ? clearance.governs(files.node(file).owner)
                : clearance.writes(clearance.audienceAt(files.path(file))));
  }

  /** The files under a folder, without their keys. There are none if nothing has the name. */
  public static PagedAnswers.Answer stamps(String typed, Catalogue catalogue, Identity user) {
    String folder = catalogue.spelling(Paths.tidy(typed));
    Set<Inode> closed = catalogue.names.checkMergeable(folder, user);
    Inode node = catalogue.names.find(folder);
    if (node != null && !node.isFolder()) {
      throw new Refused(INVALID, folder + " is a file, not a folder");
    }
    FileList all = TreeWalk.files(node == null ? Map.of() : Map.of(folder, node), (_, _) -> true);
    FileList files =
        all.only(file -> !closed.contains(all.node(file)) && !all.manifest(file).isOfTable());
    var listed = StampedFiles.newBuilder();
    return new FilePages(files) {
      private int count;

      @Override
      protected void add(String path, PackedManifest manifest, int from, int to) {
        if (from == 0) {
          Inode stored = files.node(count++);
          StampedFile.Builder file =
              listed
                  .addFilesBuilder()
                  .setName(path.substring(Paths.prefix(folder).length()))
                  .setStart(manifest.start())
                  .setStamp(stored.stamp)
                  .setPlace(stored.place)
                  .setSize(manifest.size())
                  .setOfJob(stored.stamp == 0 && isInOutput(path, catalogue.names))
                  .setLost(catalogue.holdings.hasLostChunk(manifest));
          Manifest.Builder head = manifest.head();
          if (head.hasReading()) {
            file.setReading(head.getReading());
          }
        }
      }

      @Override
      protected StoreReply.Builder page() {
        var page = StoreReply.newBuilder().setStamps(listed);
        listed.clear();
        return page;
      }
    };
  }

  private static boolean isInOutput(String file, Namespace names) {
    Inode folder = names.find(Paths.parent(file));
    return folder != null && folder.origin != null;
  }

  /** What is in the named folder, or in each folder that matches; a file stands for itself. */
  public static PagedAnswers.Answer list(ListFiles request, Namespace names, Identity user) {
    if (request.getTrash()) {
      List<Entry> trash = names.trashed(Paths.tidy(request.getPath()), user).getEntriesList();
      return listing(trash.size(), trash::get);
    }
    Clearance clearance = names.clearance(user);
    Collection<Clearance.Spot> spots = names.selection(user).browse(request.getPath());
    if (request.getItself()) {
      List<Entry> named = new ArrayList<>();
      for (Clearance.Spot spot : spots) {
        Entry.Builder entry = entry(spot.path(), spot.node(), !clearance.reads(spot.audience()));
        Naming latest = names.namings.state();
        if (spot.path().equals(Paths.ROOT) && latest != null) {
          entry.getNamingBuilder().setSerial(latest.getSerial());
        }
        FolderSnapshots.Kept snapshot = names.snapshots.holding(spot.path());
        if (snapshot != null && entry.getFolder() && !entry.getClosed()) {
          entry.setStart(snapshot.fact().getEntry().getVersion());
        }
        named.add((entry.getFolder() ? entry.clearSize() : entry).build());
      }
      return listing(named.size(), named::get);
    }
    var found = new FileList.Builder();
    Set<Inode> closed = new HashSet<>();
    for (Clearance.Spot spot : spots) {
      if (!spot.node().isFolder() || TableFolder.is(spot.node())) {
        found.add(Paths.parent(spot.path()), Paths.name(spot.path()), spot.node());
        continue;
      }
      // Whoever reads a folder must be able to tell that they don't have all of it.
      boolean showsAll = !spot.audience().isCommon() && clearance.reads(spot.audience());
      boolean readsAll = showsAll && spot.node().isUniform();
      spot.node()
          .children()
          .forEach(
              (name, child) -> {
                Audience audience = spot.audience().below(child);
                if (showsAll || clearance.reaches(child, audience)) {
                  found.add(spot.path(), name, child);
                  if (!readsAll && !clearance.reads(audience)) {
                    closed.add(child);
                  }
                }
              });
    }
    FileList entries = found.build();
    return listing(
        entries.count(),
        i -> entry(entries.path(i), entries.node(i), closed.contains(entries.node(i))).build());
  }

  private static Entry.Builder entry(String path, Inode node, boolean closed) {
    Entry.Builder entry = node.toEntry(path);
    return closed ? entry.setClosed(true).clearSize().clearStart() : entry;
  }

  private static PagedAnswers.Answer listing(int count, IntFunction<Entry> entry) {
    return new PagedAnswers.Answer() {
      private int listed;

      @Override
      public int references() {
        return count;
      }

      @Override
      public boolean hasNext() {
        return listed < count;
      }

      @Override
      public StoreReply.Builder next() {
        var page = Listing.newBuilder();
        while (hasNext() && page.getEntriesCount() < ENTRIES_PER_PAGE) {
          page.addEntries(entry.apply(listed++));
        }
        return StoreReply.newBuilder().setListing(page);
      }
    };
  }
}
