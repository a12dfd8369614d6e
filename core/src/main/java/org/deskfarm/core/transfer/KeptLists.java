package org.deskfarm.core.transfer;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.wire.ListName;
import org.deskfarm.format.wire.ListPages;
import org.deskfarm.format.wire.ReadList;

/**
 * The lists of runs that the leader has this peer keep for their readers, until the job is over.
 */
public final class KeptLists {
  private final Map<ListName, List<ByteString>> lists = new HashMap<>();

  KeptLists() {}

  /** The first pages of a new leader's listing end the last one's. */
  public synchronized void keep(ListPages more) {
    ListName name = more.getName();
    if (!lists.containsKey(name)) {
      lists
          .keySet()
          .removeIf(old -> old.getJob() == name.getJob() && old.getListing() != name.getListing());
    }
    List<ByteString> pages = lists.computeIfAbsent(name, _ -> new ArrayList<>());
    if (more.getFrom() <= pages.size()) {
      pages.subList(more.getFrom(), pages.size()).clear();
      pages.addAll(more.getPagesList());
    }
  }

  public synchronized ListPages read(ReadList request) {
    return EncodedPages.answer(request, lists.getOrDefault(request.getName(), List.of()));
  }

  synchronized void forget(long job) {
    lists.keySet().removeIf(name -> name.getJob() == job);
  }
}
