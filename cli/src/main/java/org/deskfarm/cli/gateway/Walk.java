package org.deskfarm.cli.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.deskfarm.format.wire.Entry;
import org.jspecify.annotations.Nullable;

/**
 * Goes through the keys that have a prefix, in S3's order. It lists a folder when it gets there.
 */
final class Walk {
  /** A file, or with no file, a prefix that several keys may share. */
  record Item(String key, @Nullable Entry file) {}

  /**
   * The keys after {@code after}, with those that have the delimiter past the prefix rolled up.
   * What was named since the start may have come with files in folders that were listed already.
   */
  record Query(String prefix, String delimiter, String after, long namingsAtStart) {}

  private static final Comparator<String> BY_BYTES =
      Comparator.comparing(key -> key.getBytes(UTF_8), Arrays::compareUnsigned);

  private final View view;
  private final Query query;

  /** In order. */
  private final Deque<Entry> pending = new ArrayDeque<>();

  private String last;

  Walk(View view, Query query) throws IOException, InterruptedException {
    this.view = view;
    this.query = query;
    last = query.after;

    enter(query.prefix.substring(0, query.prefix.lastIndexOf('/') + 1), Long.MAX_VALUE);
  }

  /** The next item, which stays the next until it is {@link #take taken}. Null at the end. */
  @Nullable Item peek() throws IOException, InterruptedException {
    while (!pending.isEmpty()) {
      Entry entry = pending.getFirst();
      var item = new Item(keyOf(entry), entry.getFolder() ? null : entry);
      int cut =
          query.delimiter.isEmpty() ? -1 : item.key.indexOf(query.delimiter, query.prefix.length());
      Item shown =
          cut < 0 ? item : new Item(item.key.substring(0, cut + query.delimiter.length()), null);
      boolean isNew = BY_BYTES.compare(shown.key, last) > 0;
      boolean descend = cut < 0 && item.file == null;
      if (isNew && !descend) {
        return shown;
      }
      pending.removeFirst();
      if (descend && (isNew || last.startsWith(item.key))) {
        view.show(entry);
        enter(item.key, query.namingsAtStart);
      }
    }
    return null;
  }

  void take(Item item) {
    last = item.key;
    view.show(pending.getFirst());
  }

  /** The query for what is left. */
  Query rest() {
    return new Query(query.prefix, query.delimiter, last, query.namingsAtStart);
  }

  private void enter(String folder, long newest) throws IOException, InterruptedException {
    List<Entry> entries =
        view.list("/" + folder).stream()
            .filter(entry -> keyOf(entry).startsWith(query.prefix))
            .sorted(Comparator.comparing(Walk::keyOf, BY_BYTES.reversed()))
            .toList();
    for (Entry entry : entries) {
      if (entry.getNaming().getSerial() > newest) {
        throw S3Exception.changed(
            entry.getPath() + " was stored during this listing. List again from the start.");
      }
      pending.addFirst(entry);
    }
  }

  private static String keyOf(Entry entry) {
    return entry.getPath().substring(1) + (entry.getFolder() ? "/" : "");
  }
}
