package org.deskfarm.core.jobs.shuffle;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.store.leader.ObjectLocations.Sources;
import org.deskfarm.core.transfer.EncodedPages;
import org.deskfarm.format.wire.JobOrder;
import org.deskfarm.format.wire.ListHead;
import org.deskfarm.format.wire.ListName;
import org.deskfarm.format.wire.ListPage;
import org.deskfarm.format.wire.ListPages;
import org.deskfarm.format.wire.ListedShelf;
import org.deskfarm.format.wire.ReadList;
import org.jspecify.annotations.Nullable;

/** One list of a {@link BandListing}: pages that only grow, and the peers that keep them. */
final class RunList {
  private final ListName name;
  private final List<ByteString> pages = new ArrayList<>();
  private final ListPage.Builder draft = ListPage.newBuilder();
  private final Map<Sources, ListedShelf.Builder> shelves = new LinkedHashMap<>();
  private List<WorkerState> keepers = List.of();
  private long hash;

  // The versions of the listing in which it last changed, and in which its keepers did.
  private int changedIn;
  private int keepersChangedIn;

  RunList(ListName name) {
    this.name = name;
  }

  void add(long digest, long object, Sources sources) {
    shelves
        .computeIfAbsent(
            sources,
            _ ->
                ListedShelf.newBuilder()
                    .addAllHolders(sources.holders())
                    .setDepots(sources.depots()))
        .addDigests(digest)
        .addObjects(object);
  }

  void revoke(long digest) {
    draft.addRevoked(digest);
  }

  List<WorkerState> keepers() {
    return keepers;
  }

  /** Closes the page that is being written, if any, and sends each keeper what it lacks. */
  boolean publish(List<WorkerState> newKeepers, int version) {
    int before = pages.size();
    if (!shelves.isEmpty() || draft.getRevokedCount() > 0) {
      shelves.values().forEach(draft::addShelves);
      pages.add(draft.build().toByteString());
      hash = EncodedPages.hash(hash, pages.getLast());
      shelves.clear();
      draft.clear();
      changedIn = version;
    }
    for (WorkerState keeper : newKeepers) {
      int from = keepers.contains(keeper) ? before : 0;
      if (from < pages.size()) {
        var more = ListPages.newBuilder().setName(name).setFrom(from);
        more.addAllPages(pages.subList(from, pages.size()));
        keeper.order(JobOrder.newBuilder().setKeep(more));
      }
    }
    if (!newKeepers.equals(keepers)) {
      keepers = newKeepers;
      keepersChangedIn = version;
      changedIn = version;
    }
    return changedIn == version;
  }

  /** For a reader that has heard of that version. Null if there is nothing new. */
  @Nullable ListHead headSince(int version) {
    if (changedIn <= version) {
      return null;
    }
    var head = ListHead.newBuilder().setList(name.getList()).setPages(pages.size()).setHash(hash);
    if (keepersChangedIn > version) {
      keepers.forEach(keeper -> head.addKeepers(keeper.session.info().getContact()));
    }
    return head.build();
  }

  /** A reader of another listing finds by the hash that these aren't the pages that it wants. */
  ListPages read(ReadList request) {
    return EncodedPages.answer(request, pages);
  }
}
