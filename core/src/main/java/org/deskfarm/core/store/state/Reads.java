package org.deskfarm.core.store.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.IntFunction;
import org.deskfarm.format.wire.Entry;
import org.deskfarm.format.wire.ListFiles;
import org.deskfarm.format.wire.Listing;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.OpenFiles;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.format.wire.StoreReply;

/** Opens and lists names and patterns, as they are at the moment of the call. */
public final class Reads {
  private static final int ENTRIES_PER_PAGE = 10_000;

  private Reads() {}

  /** Each name or pattern in turn gives its files, in the order of their paths. */
  public static PagedAnswers.Answer open(OpenFiles request, Namespace names) {
    List<String> typed = new ArrayList<>(request.getMorePathsList());
    typed.addFirst(request.getPath());
    var opened = OpenedFiles.newBuilder();
    var files = new FileList.Builder();
    Queue<String> emptyFolders = new ArrayDeque<>();
    var walk =
        new TreeWalk(files, (_, _) -> true, emptyFolders::add)
            .withKeptStates(request.getKeptStates());
    for (String each : typed) {
      Selection selection = names.selection();
      var matches = selection.matches(each);
      selection.tableLogs().stream().limit(1).forEach(opened::addTableLogs);
      matches.forEach(walk::add);
      String base = Selection.base(each, matches.firstKey());
      opened.setBase(base).setFolder(names.get(base).isFolder());
    }
    return new FilePages(files.build()) {
      @Override
      protected void add(String path, PackedManifest manifest, int from, int to) {
        var part = manifest.head().addAllChunks(manifest.chunks().subList(from, to));
        if (request.getColumns()) {
          part.setColumns(manifest.columns());
        }
        PackedManifest text = manifest.unpacked();
        if (request.getUnpacked() && text != null && from == 0) {
          part.getUnpackedBuilder().addAllChunks(text.chunks());
        }
        opened.addFiles(NamedFile.newBuilder().setPath(path).setManifest(part));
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

  /** What is in the named folder, or in each folder that matches; a file stands for itself. */
  public static PagedAnswers.Answer list(ListFiles request, Namespace names) {
    if (request.getTrash()) {
      List<Entry> trash = names.trashed(Paths.tidy(request.getPath())).getEntriesList();
      return listing(trash.size(), trash::get);
    } else if (request.getItself()) {
      List<Entry> named = new ArrayList<>();
      names
          .selection()
          .matches(request.getPath())
          .forEach(
              (path, node) -> {
                Entry.Builder entry = node.toEntry(path);
                named.add((node.isFolder() ? entry.clearSize() : entry).build());
              });
      return listing(named.size(), named::get);
    }
    var found = new FileList.Builder();
    names
        .selection()
        .matches(request.getPath())
        .forEach(
            (path, node) -> {
              if (!node.isFolder()) {
                found.add(Paths.parent(path), Paths.name(path), node);
              }
              node.children().forEach((name, child) -> found.add(path, name, child));
            });
    FileList entries = found.build();
    return listing(entries.count(), i -> entries.node(i).toEntry(entries.path(i)).build());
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
