package org.deskfarm.core.transfer;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.ListHead;
import org.deskfarm.format.wire.ListName;
import org.deskfarm.format.wire.ListPage;
import org.deskfarm.format.wire.ListPages;
import org.deskfarm.format.wire.ReadList;
import org.deskfarm.format.wire.RunListing;
import org.jspecify.annotations.Nullable;

/**
 * Decides whom a reader asks for the pages of its band's lists: one keeper, then the other, and
 * then the leader. See journal/depots-list-runs.md.
 */
public final class ListReader {
  private static final int MOST_ASKS = 8;

  /** An answer is small, so one that takes longer is overtaken. */
  private static final long PATIENCE_MILLIS = 1_000;

  /**
   * While maps run, no reduce waits for it. A keeper is then mostly slow because all readers are
   * calling on it at once, and its partner would have them all call again.
   */
  private static final long LEISURELY_MILLIS = 5_000;

  /** Before another round of all who could answer. */
  private static final long PAUSE_MILLIS = 200;

  /** One request for pages. */
  public static final class Ask {
    /** Null for the leader. */
    public final @Nullable Contact keeper;

    public final ReadList request;
    private final Cursor cursor;
    private final long hash;
    private final long madeAt;

    /** What the same peer has sent just before. Only the last page's hash vouches for it. */
    private final List<ByteString> earlier;

    private Ask(
        @Nullable Contact keeper,
        ReadList request,
        Cursor cursor,
        long hash,
        List<ByteString> earlier,
        long now) {
      this.keeper = keeper;
      this.request = request;
      this.cursor = cursor;
      this.hash = hash;
      this.earlier = earlier;
      madeAt = now;
    }
  }

  /** How far one list has been read. */
  private static final class Cursor {
    final List<Contact> tried = new ArrayList<>(0);
    ListHead head = ListHead.getDefaultInstance();
    List<Contact> keepers = List.of();
    int pages;
    long hash;
    long restsUntil = Long.MIN_VALUE;
    @Nullable Ask ask;

    /** It asks for the rest of an answer, and has yet to be made. */
    @Nullable Ask sequel;
  }

  private final RandomGenerator random;
  private final Map<Integer, Cursor> cursors = new HashMap<>();
  private final Set<Cursor> behind = new LinkedHashSet<>();
  private RunListing listing = RunListing.getDefaultInstance();

  ListReader(RandomGenerator random) {
    this.random = random;
  }

  /** Returns whether all that has been read so far is void. */
  boolean heard(RunListing news) {
    boolean afresh = news.getName() != listing.getName();
    if (afresh) {
      cursors.clear();
      behind.clear();
    }
    listing = news;
    // All readers hear at once, and shouldn't all begin with the same keepers.
    List<ListHead> heads = new ArrayList<>(news.getHeadsList());
    Collections.shuffle(heads, random);
    for (ListHead head : heads) {
      Cursor cursor = cursors.computeIfAbsent(head.getList(), _ -> new Cursor());
      cursor.head = head;
      cursor.keepers = head.getKeepersCount() > 0 ? head.getKeepersList() : cursor.keepers;
      if (cursor.pages < head.getPages()) {
        behind.add(cursor);
      }
    }
    return afresh;
  }

  /** Whether every run of the band has been read of. */
  boolean complete() {
    return listing.getComplete() && idle();
  }

  boolean idle() {
    return behind.isEmpty();
  }

  /** The requests to make now. {@code best} chooses one of some keepers. */
  List<Ask> plan(long now, Function<List<Contact>, Contact> best) {
    List<Ask> asks = new ArrayList<>();
    int open = 0;
    long patience = listing.getComplete() ? PATIENCE_MILLIS : LEISURELY_MILLIS;
    for (Cursor cursor : behind) {
      if (open == MOST_ASKS) {
        break;
      } else if (now < cursor.restsUntil) {
        continue;
      }
      open++;
      Ask last = cursor.ask;
      List<Contact> untried = new ArrayList<>(cursor.keepers);
      untried.removeAll(cursor.tried);
      if (cursor.sequel != null) {
        asks.add(cursor.sequel);
        cursor.sequel = null;
      } else if (last == null
          || (now - last.madeAt > patience && (last.keeper != null || !untried.isEmpty()))) {
        Contact keeper = untried.isEmpty() ? null : best.apply(untried);
        if (keeper != null) {
          cursor.tried.add(keeper);
        }
        cursor.ask =
            new Ask(keeper, request(cursor), cursor, cursor.head.getHash(), List.of(), now);
        asks.add(cursor.ask);
      }
    }
    return asks;
  }

  /** The pages that are news. None if the answer isn't the leader's word, or there was none. */
  List<ListPage> answered(Ask ask, ListPages answer, long now) {
    Cursor cursor = ask.cursor;
    if (!behind.contains(cursor) || cursor.pages != ask.request.getFrom() - ask.earlier.size()) {
      return List.of();
    }
    List<ByteString> pages = new ArrayList<>(ask.earlier);
    pages.addAll(answer.getPagesList());
    if (answer.getPagesCount() > 0 && cursor.pages + pages.size() < ask.request.getTo()) {
      if (ask.equals(cursor.ask)) {
        ReadList rest = ask.request.toBuilder().setFrom(cursor.pages + pages.size()).build();
        cursor.ask = new Ask(ask.keeper, rest, cursor, ask.hash, pages, now);
        cursor.sequel = cursor.ask;
      }
      return List.of();
    }
    long hash = cursor.hash;
    for (ByteString page : pages) {
      hash = EncodedPages.hash(hash, page);
    }
    if (hash != ask.hash) {
      if (ask.equals(cursor.ask)) {
        cursor.ask = null;
        if (ask.keeper == null) {
          cursor.tried.clear();
          cursor.restsUntil = now + PAUSE_MILLIS;
        }
      }
      return List.of();
    }
    cursor.pages = ask.request.getTo();
    cursor.hash = hash;
    cursor.ask = null;
    cursor.sequel = null;
    cursor.tried.clear();
    if (cursor.pages == cursor.head.getPages()) {
      behind.remove(cursor);
    }
    return pages.stream().map(EncodedPages::decode).toList();
  }

  private ReadList request(Cursor cursor) {
    var name =
        ListName.newBuilder()
            .setJob(listing.getJob())
            .setBand(listing.getBand().getNumber())
            .setListing(listing.getName())
            .setList(cursor.head.getList());
    return ReadList.newBuilder()
        .setName(name)
        .setFrom(cursor.pages)
        .setTo(cursor.head.getPages())
        .build();
  }
}
