package org.deskfarm.core.jobs.shuffle;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
  private static final int ENTRIES_PER_PAGE = 1_000;

  private final ListName name;
  private final List<ByteString> pages = new ArrayList<>();
  private final ListPage.Builder draft = ListPage.newBuilder();
  private final Map<Sources, ListedShelf.Builder> shelves = new LinkedHashMap<>();

  /** How many pages each keeper has been sent, also one that has been stood in for. */
  private final Map<WorkerState, Integer> sent = new LinkedHashMap<>();

  private final Set<String> everKeptBy = new HashSet<>();
  private List<WorkerState> keepers = List.of();

  /** Those of the keepers that readers are sent to, since they have every page. */
  private List<WorkerState> named = List.of();

  private int entries;
  private int publishedPages;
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
    written();
  }

  void revoke(long digest) {
    draft.addRevoked(digest);
    written();
  }

  private void written() {
    if (++entries == ENTRIES_PER_PAGE) {
      closePage();
    }
  }

  private void closePage() {
    shelves.values().forEach(draft::addShelves);
    pages.add(draft.build().toByteString());
    hash = EncodedPages.hash(hash, pages.getLast());
    shelves.clear();
    draft.clear();
    entries = 0;
  }

  /** All who have been sent some of it. */
  Set<WorkerState> formerKeepers() {
    return sent.keySet();
  }

  /** Whether the peer had it in an earlier session, and would have to be sent all of it again. */
  boolean wasSentInVainTo(WorkerState peer) {
    return everKeptBy.contains(peer.name()) && !sent.containsKey(peer);
  }

  List<WorkerState> keepers() {
    return keepers;
  }

  /**
   * Closes the page that is being written, if any, and sends it to the keepers. One that lacks
   * earlier pages catches up by a message at a time.
   */
  boolean publish(List<WorkerState> newKeepers, int version) {
    if (entries > 0) {
      closePage();
    }
    keepers = newKeepers;
    for (WorkerState keeper : keepers) {
      int from = sent.getOrDefault(keeper, 0);
      List<ByteString> lacking = pages.subList(from, pages.size());
      List<ByteString> now = from == publishedPages ? lacking : EncodedPages.firstFew(lacking);
      if (!now.isEmpty()) {
        var more = ListPages.newBuilder().setName(name).setFrom(from).addAllPages(now);
        keeper.order(JobOrder.newBuilder().setKeep(more));
        sent.put(keeper, from + now.size());
        everKeptBy.add(keeper.name());
      }
    }
    if (publishedPages < pages.size()) {
      publishedPages = pages.size();
      changedIn = version;
    }
    List<WorkerState> ready =
        keepers.stream().filter(keeper -> sent.getOrDefault(keeper, 0) == pages.size()).toList();
    if (!ready.equals(named)) {
      named = ready;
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
      named.forEach(keeper -> head.addKeepers(keeper.session.info().getContact()));
    }
    return head.build();
  }

  /** A reader of another listing finds by the hash that these aren't the pages that it wants. */
  ListPages read(ReadList request) {
    return EncodedPages.answer(request, pages);
  }
}
