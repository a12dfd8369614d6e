package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.CHANGED;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.NextPage;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.StoreReply;

/**
 * Long answers, which are made a page at a time so that the leader never stops for long. An answer
 * holds references to the files of one moment until its last page is asked for.
 */
public final class PagedAnswers {
  private static final long KEPT_MILLIS = 60_000;
  private static final long IDLE_MILLIS = 10_000;

  /** All open answers together hold this many references at most, unless one alone has more. */
  private static final long MOST_REFERENCES = 4_000_000;

  /** What an open answer costs besides, mostly for its last page. */
  private static final long REFERENCES_PER_ANSWER = 100_000;

  /** The pages of one answer. There is at least one. */
  public interface Answer extends Iterator<StoreReply.Builder> {
    int references();
  }

  private static final class Cursor {
    final Identity caller;
    final Answer answer;
    StoreReply last = StoreReply.getDefaultInstance();
    int next;
    long used;

    Cursor(Identity caller, Answer answer) {
      this.caller = caller;
      this.answer = answer;
    }
  }

  private final Loop loop;

  /** The one that was used longest ago is first. */
  private final SequencedMap<Long, Cursor> cursors = new LinkedHashMap<>();

  public PagedAnswers(Loop loop) {
    this.loop = loop;
  }

  public Reply.Builder first(Answer answer, Identity caller) {
    StoreReply.Builder page = answer.next();
    return answer.hasNext()
        ? keep(loop.random().nextLong(), new Cursor(caller, answer), page)
        : Reply.newBuilder().setStore(page);
  }

  public Reply.Builder next(NextPage request, Identity caller) {
    Cursor cursor = cursors.get(request.getCursor());
    if (cursor == null || !cursor.caller.equals(caller)) {
      throw new Refused(CHANGED, "the coordinator has lost its place in a long answer");
    }
    if (request.getNumber() != cursor.next) {
      // A repeat, whose first answer was lost.
      return Reply.newBuilder().setStore(cursor.last);
    }
    StoreReply.Builder page = cursor.answer.next();
    if (cursor.answer.hasNext()) {
      return keep(request.getCursor(), cursor, page);
    }
    cursors.remove(request.getCursor());
    return Reply.newBuilder().setStore(page);
  }

  public void expire() {
    cursors.values().removeIf(cursor -> loop.now() - cursor.used > KEPT_MILLIS);
  }

  private Reply.Builder keep(long id, Cursor cursor, StoreReply.Builder page) {
    cursor.next++;
    cursor.used = loop.now();
    cursor.last = page.setMore(NextPage.newBuilder().setCursor(id).setNumber(cursor.next)).build();
    cursors.putLast(id, cursor);
    while (cursors.size() > 1 && references() > MOST_REFERENCES) {
      // If newcomers pushed out answers that are being read, none might ever reach its end.
      if (loop.now() - cursors.firstEntry().getValue().used > IDLE_MILLIS) {
        cursors.pollFirstEntry();
      } else {
        cursors.pollLastEntry();
      }
    }
    return Reply.newBuilder().setStore(cursor.last);
  }

  private long references() {
    return cursors.values().stream()
        .mapToLong(cursor -> REFERENCES_PER_ANSWER + cursor.answer.references())
        .sum();
  }
}
