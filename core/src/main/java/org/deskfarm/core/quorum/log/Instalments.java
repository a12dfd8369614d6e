package org.deskfarm.core.quorum.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.Instalment;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.Reply;
import org.jspecify.annotations.Nullable;

/**
 * Takes a large record through the log a piece at a time. Sent whole to every seat at once, it
 * would hold up the leader's heartbeats until the leader was deposed.
 */
public final class Instalments {
  static final int BYTES = 1 << 20;

  private final List<ByteString> pieces;

  public Instalments(List<ByteString> pieces) {
    this.pieces = new ArrayList<>(pieces);
  }

  /** As {@link Replica.Log#append}. Each piece waits for the last, and nothing comes between. */
  public static void append(Replica.Log log, LogRecord record, Consumer<Reply> applied) {
    if (record.getSerializedSize() <= BYTES) {
      log.append(record, applied);
    } else {
      append(log, record.toBuilder().clearKind().build(), record.toByteString(), 0, applied);
    }
  }

  private static void append(
      Replica.Log log, LogRecord head, ByteString whole, int from, Consumer<Reply> applied) {
    int to = Math.min(whole.size(), from + BYTES);
    boolean last = to == whole.size();
    var piece =
        Instalment.newBuilder()
            .setData(whole.substring(from, to))
            .setFirst(from == 0)
            .setLast(last)
            .setChecksum(last ? checksum(whole) : 0);
    log.decide(
        () -> {
          log.append(head.toBuilder().setInstalment(piece).build(), last ? applied : _ -> {});
          if (!last) {
            append(log, head, whole, to, applied);
          }
        });
  }

  private static int checksum(ByteString whole) {
    var crc = new CRC32C();
    whole.asReadOnlyByteBufferList().forEach(crc::update);
    return (int) crc.getValue();
  }

  /** Those of an unfinished record. */
  public List<ByteString> pieces() {
    return pieces;
  }

  /**
   * Takes each record of the log, and returns the one to apply now, if any. Pieces that don't make
   * up their record are {@link Refused}.
   */
  public @Nullable LogRecord take(LogRecord record) {
    Instalment piece = record.getInstalment();
    // The pieces of a leader that was deposed before its last.
    if (!record.hasInstalment() || piece.getFirst()) {
      pieces.clear();
    }
    if (!record.hasInstalment()) {
      return record;
    }
    pieces.add(piece.getData());
    if (!piece.getLast()) {
      return null;
    }
    ByteString whole = ByteString.copyFrom(pieces);
    pieces.clear();
    if (checksum(whole) != piece.getChecksum()) {
      throw new Refused(
          Reason.UNAVAILABLE, "a large change did not reach the log whole; try again");
    }
    try {
      return LogRecord.newBuilder()
          .mergeFrom(whole)
          .setTimeMillis(record.getTimeMillis())
          .setTimeAgreed(record.getTimeAgreed())
          .build();
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
