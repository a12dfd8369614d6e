package org.deskfarm.core.quorum.raft;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.deskfarm.core.env.SnapshotParts;
import org.deskfarm.core.quorum.log.ClientChanges;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.RaftBatch;
import org.deskfarm.format.wire.Release;
import org.deskfarm.format.wire.Reply;
import org.jspecify.annotations.Nullable;

/**
 * The state that a log leads to. The {@link Converter} has it for as long as the log is that of a
 * release before 0.4.0, and the {@link Replica} from the first entry that a later one wrote. So
 * every seat converts at the same index, whatever its own snapshot is.
 */
public final class LoggedState {
  /** What applying a record did. See {@link ClientChanges}. */
  public record Effect(Reply reply, boolean changesForClient, boolean commitsJob) {}

  private final Replica replica;
  private final Release release;
  private @Nullable Converter converter;

  public LoggedState(Replica replica, Release release) {
    this.replica = replica;
    this.release = release;
  }

  /** Whether a release can apply all of these. */
  public static boolean replays(Release release, Stream<RaftBatch> batches) {
    return batches.allMatch(
        batch ->
            batch.getRecordsCount() == 0
                || batch.getLogFormat() == Converter.LOG_FORMAT
                || batch.getLogFormat() == release.getLogFormat());
  }

  public void restore(List<ByteString> snapshot) {
    converter = replica.needsConverter(snapshot) ? new Converter(snapshot) : null;
    if (converter == null) {
      replica.restore(snapshot);
    }
  }

  /** Takes the next entry, which may have no records. */
  public void follow(int logFormat, RaftBatch batch, Consumer<Effect> listener) {
    if (logFormat != Converter.LOG_FORMAT) {
      finishConverting();
    }
    for (ByteString record : batch.getRecordsList()) {
      listener.accept(converter != null ? converter.apply(record) : apply(logFormat, record));
    }
  }

  /** From now on the replica has the state. */
  public void finishConverting() {
    if (converter != null) {
      List<ByteString> converted = converter.snapshot();
      // A large catalogue doesn't fit in a seat's memory twice.
      converter = null;
      replica.restore(converted);
    }
  }

  List<ByteString> snapshot() {
    return converter != null ? converter.snapshot() : replica.snapshot();
  }

  long summary() {
    return converter != null ? 0 : replica.summary();
  }

  SnapshotParts auditedState() {
    return SnapshotParts.of(converter != null ? List.of() : replica.auditedState());
  }

  private Effect apply(int logFormat, ByteString bytes) {
    if (logFormat != release.getLogFormat()) {
      throw new IllegalStateException(
          "deskfarm %s can't apply a record of format %d"
              .formatted(release.getVersion(), logFormat));
    }
    LogRecord record = StoredSeat.parse(bytes);
    Reply reply = replica.apply(record);
    return new Effect(
        reply, ClientChanges.isOne(record, reply), ClientChanges.commitsJob(record, reply));
  }
}
