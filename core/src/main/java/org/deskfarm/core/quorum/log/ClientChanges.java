package org.deskfarm.core.quorum.log;

import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.ReplyOrBuilder;
import org.deskfarm.format.wire.StoreRecord;

/**
 * Tells the records that a client would miss from those that the office makes up again by itself,
 * such as the time, who is present and where the copies are.
 */
public final class ClientChanges {
  private ClientChanges() {}

  public static boolean isOne(LogRecord record, Reply outcome) {
    return showsCommit(outcome) || (isAskedFor(record) && !outcome.hasRefusal());
  }

  /** For a record that has not been applied. A job commits with its last task. */
  public static boolean mayBeOne(LogRecord record) {
    return isAskedFor(record) || record.getJob().hasWon();
  }

  /** A request that is answered with a committed job has only joined it, unless it is a retry. */
  public static boolean commitsJob(LogRecord record, Reply outcome) {
    return showsCommit(outcome) && (!record.hasRequest() || record.getJob().hasResume());
  }

  static boolean showsCommit(ReplyOrBuilder reply) {
    return reply.getJob().getStatus().getState() == JobState.COMMITTED;
  }

  /** A put changes nothing until its commit. */
  private static boolean isAskedFor(LogRecord record) {
    StoreRecord store = record.getStore();
    return record.hasRequest()
        && !(store.hasBeginPut()
            || store.hasAddChunks()
            || store.hasAbortPut()
            || store.hasRefusal());
  }
}
