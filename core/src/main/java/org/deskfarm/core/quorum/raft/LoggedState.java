package org.deskfarm.core.quorum.raft;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.deskfarm.core.env.SnapshotParts;
import org.deskfarm.core.quorum.log.ClientChanges;
import org.deskfarm.core.quorum.log.FrozenRelease;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.RaftBatch;
import org.deskfarm.format.wire.Release;
import org.deskfarm.format.wire.Reply;
import org.jspecify.annotations.Nullable;

/**
 * The state that a log leads to. The {@link Converter} has it for as long as the log is that of an
 * earlier release, and the {@link Replica} from the first entry that this one wrote. So every seat
 * converts at the same index, whatever its own snapshot is.
 */
public final class LoggedState {
  /** What applying a record did. See {@link ClientChanges}. */
  public record Effect(Reply reply, boolean changesForClient, boolean commitsJob) {}

  private final Replica replica;
  private final Release release;
  private @Nullable EarlierState earlier;

  public LoggedState(Replica replica, Release release) {
    this.replica = replica;
    this.release = release;
  }

  /** Whether a release can apply all of these. */
  public static boolean replays(Release release, Stream<RaftBatch> batches) {
    return batches.allMatch(
        batch ->
            batch.getRecordsCount() == 0
                || FrozenRelease.ofLog(batch.getLogFormat()).isPresent()
                || batch.getLogFormat() == release.getLogFormat());
  }

  public void restore(List<ByteString> snapshot) {
    giveTo(replica.takenBy(snapshot), snapshot);
  }

  /** Takes the next entry, which may have no records. */
  public void follow(int logFormat, RaftBatch batch, Consumer<Effect> listener) {
    if (earlier != null && logFormat > earlier.release.logFormat) {
      giveTo(FrozenRelease.ofLog(logFormat), earlier.snapshot());
    }
    for (ByteString record : batch.getRecordsList()) {
      listener.accept(
          earlier != null ? earlier.converter().apply(record) : apply(logFormat, record));
    }
  }

  /** From now on the replica has the state. */
  public void finishConverting() {
    if (earlier != null) {
      giveTo(Optional.empty(), earlier.snapshot());
    }
  }

  private void giveTo(Optional<FrozenRelease> frozen, List<ByteString> snapshot) {
    // First, since a large catalogue doesn't fit in a seat's memory twice.
    earlier = frozen.map(each -> new EarlierState(each, snapshot)).orElse(null);
    if (earlier == null) {
      replica.restore(snapshot);
    }
  }

  List<ByteString> snapshot() {
    return earlier != null ? earlier.snapshot() : replica.snapshot();
  }

  long summary() {
    return earlier != null ? 0 : replica.summary();
  }

  SnapshotParts auditedState() {
    return SnapshotParts.of(earlier != null ? List.of() : replica.auditedState());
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

  /** A switch leaves only a snapshot, which passes through here without loading any old code. */
  private static final class EarlierState {
    final FrozenRelease release;
    private List<ByteString> start;
    private @Nullable Converter converter;

    EarlierState(FrozenRelease release, List<ByteString> start) {
      this.release = release;
      this.start = start;
    }

    Converter converter() {
      if (converter == null) {
        converter = new Converter(release, start);
        start = List.of();
      }
      return converter;
    }

    /** Only 0.3.0 reads the snapshots of the releases before it. */
    List<ByteString> snapshot() {
      return converter == null && release != FrozenRelease.V0_3 ? start : converter().snapshot();
    }
  }
}
