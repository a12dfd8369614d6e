package org.deskfarm.core.roster;

import java.util.function.Supplier;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Reply;

/** A request that the leader owes one answer. A handler may instead throw {@link Refused}. */
public interface Call {
  Identity caller();

  /** The address that it came from, or "" if that isn't known. */
  default String host() {
    return "";
  }

  /** Answers at once, from what the leader believes. For hints, such as locations. */
  void answer(Reply.Builder reply);

  /** Answers with a linearizable read. The supplier may throw {@link Refused}. */
  void read(Supplier<Reply.Builder> read);

  /**
   * Goes on with the request once the state is the one that its record will be applied to. The
   * decision must log at once, if at all, and may throw {@link Refused}.
   */
  default void decide(Runnable decision) {
    decision.run();
  }

  /** For a step that runs later, outside any other: it throws only {@link Refused}. */
  default <T> T guarded(Supplier<T> step) {
    return step.get();
  }

  /** The answer will be a while. Until then, repeats of the request are not handled again. */
  default void postpone() {}

  /** Tells the caller of a postponed request to keep waiting. */
  default void encourage() {}

  /** Goes on with a postponed request, in its turn among the changes of names. */
  default void resume(Runnable step) {
    step.run();
  }

  /**
   * Logs the record in the caller's name, and answers with what applying it gave. However often the
   * request is repeated, the record takes effect once.
   */
  void change(LogRecord.Builder record);
}
