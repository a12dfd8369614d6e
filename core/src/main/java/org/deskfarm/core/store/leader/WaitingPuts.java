package org.deskfarm.core.store.leader;

import static java.util.Objects.requireNonNull;
import static org.deskfarm.format.wire.Refusal.Reason.UNAVAILABLE;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.roster.Call;
import org.deskfarm.core.store.state.Puts;
import org.deskfarm.core.store.tags.Confirmations;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.StoreRecord;

/** The requests of puts that wait for their tags. */
final class WaitingPuts {
  /** A put that gets nowhere for so long is refused, and can be resumed. */
  private static final long PATIENCE_MILLIS = 45_000;

  /** A large commit may take longer than a client waits for a coordinator that is silent. */
  private static final long ENCOURAGE_MILLIS = 2_000;

  private record Waiting(Call call, int lease, Consumer<Refused> refuse) {}

  private record Committed(Call call, long preparation, Runnable answer) {}

  private final Puts puts;
  private final Confirmations confirmations;
  private final Map<Confirmations.Wait, Waiting> waiting = new LinkedHashMap<>();
  private final List<Runnable> putOff = new ArrayList<>();
  private final List<Committed> unannounced = new ArrayList<>();
  private long encourageAt = Long.MIN_VALUE;

  WaitingPuts(Puts puts, Confirmations confirmations) {
    this.puts = puts;
    this.confirmations = confirmations;
  }

  /** {@code log} is given the record of the commit once that may be made, or of its refusal. */
  void commit(CommitPut commit, Call call, Consumer<StoreRecord.Builder> log) {
    int lease = commit.getLease();
    Consumer<Refused> refuse =
        refused ->
            call.resume(
                () ->
                    log.accept(
                        StoreRecord.newBuilder()
                            .setCommitPut(CommitPut.newBuilder().setLease(lease))
                            .setRefusal(refused.toMessage())));
    if (waiting.entrySet().stream()
        .anyMatch(each -> each.getValue().lease == lease && !each.getKey().isOver())) {
      refuse.accept(new Refused(UNAVAILABLE, "this put is being committed already"));
      return;
    }
    call.postpone();
    waiting.put(
        confirmations.prepare(
            preparation -> call.guarded(() -> puts.draft(commit, call.caller(), preparation)),
            wait -> {
              try {
                var record =
                    StoreRecord.newBuilder()
                        .setCommitPut(commit)
                        .setPreparation(wait.preparation());
                call.resume(() -> log.accept(record));
              } catch (Refused refused) {
                refuse.accept(refused);
              }
            }),
        new Waiting(call, lease, refuse));
  }

  /** For a put that may find these files unchanged, and call them stored. */
  void confirm(String path, Call call, Runnable answer) {
    call.postpone();
    waiting.put(
        confirmations.confirm(path, _ -> answer.run()),
        new Waiting(
            call, 0, refused -> call.answer(Reply.newBuilder().setRefusal(refused.toMessage()))));
  }

  /** For a put that has its name, and so can no longer be refused. */
  void whenAnnounced(long preparation, Call call, Runnable answer) {
    if (confirmations.isAnnounced(preparation)) {
      answer.run();
    } else {
      unannounced.add(new Committed(call, preparation, answer));
    }
  }

  /** Has a request decided again at the next tick. */
  void putOff(Call call, Runnable again) {
    call.postpone();
    putOff.add(() -> call.resume(again));
  }

  void tick(long now) {
    List<Runnable> due = List.copyOf(putOff);
    putOff.clear();
    due.forEach(Runnable::run);
    boolean encouraging = now >= encourageAt;
    encourageAt = encouraging ? now + ENCOURAGE_MILLIS : encourageAt;
    List<Committed> committed = List.copyOf(unannounced);
    unannounced.clear();
    committed.forEach(put -> whenAnnounced(put.preparation, put.call, put.answer));
    if (encouraging) {
      unannounced.forEach(put -> put.call.encourage());
    }
    for (Confirmations.Wait wait : List.copyOf(waiting.keySet())) {
      Waiting put = requireNonNull(waiting.get(wait));
      if (wait.idleMillis() > PATIENCE_MILLIS || (wait.isOver() && puts.find(put.lease) == null)) {
        waiting.remove(wait);
        wait.close();
        if (!wait.isOver()) {
          put.refuse.accept(
              new Refused(UNAVAILABLE, "the put is not stored: " + confirmations.obstacle()));
        }
      } else if (encouraging && !wait.isOver()) {
        put.call.encourage();
      }
    }
  }
}
