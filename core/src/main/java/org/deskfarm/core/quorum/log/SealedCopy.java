package org.deskfarm.core.quorum.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.format.wire.CatalogueCopy;
import org.deskfarm.format.wire.CopyHead;
import org.deskfarm.format.wire.CopyLabel;
import org.deskfarm.format.wire.CopyPiece;
import org.deskfarm.format.wire.RaftBatch;

/** The rules by which pieces make a copy of the catalogue, for keepers and for recovery. */
public final class SealedCopy {
  /** Decrypts a piece, and checks that a leader sealed it under its label. */
  public interface Opener {
    ByteString open(CopyPiece piece) throws IOException;
  }

  private SealedCopy() {}

  /** Has no head unless the pieces hold a whole snapshot. */
  public static CatalogueCopy of(List<ByteString> pieces) {
    if (pieces.isEmpty() || !whole(labelOf(pieces.getLast()))) {
      return CatalogueCopy.getDefaultInstance();
    }
    CopyLabel last = labelOf(pieces.getLast());
    var head =
        CopyHead.newBuilder()
            .setPosition(last.getPosition())
            .setTimeMillis(last.getTimeMillis())
            .setLineage(last.getLineage())
            .setParts(pieces.size())
            .setInPieces(true);
    return CatalogueCopy.newBuilder().setHead(head).addAllParts(pieces).build();
  }

  /**
   * Gives the snapshot's parts, and then the batches.
   *
   * @throws IOException if a piece is forged or missing, or the copy is older than its head says
   */
  public static CatalogueCopy open(CatalogueCopy sealed, Opener opener) throws IOException {
    var opened = CatalogueCopy.newBuilder();
    CopyLabel last = null;
    for (ByteString part : sealed.getPartsList()) {
      CopyPiece piece = CopyPiece.parseFrom(part);
      if (last == null ? piece.getLabel().getNumber() != 0 : !follows(piece.getLabel(), last)) {
        throw new IOException("a piece of it is missing");
      }
      last = piece.getLabel();
      opened.addParts(opener.open(piece));
    }
    if (last == null || !whole(last) || !describes(sealed.getHead(), last)) {
      throw new IOException("its end is missing");
    }
    int batches = opened.getPartsCount() - last.getBaseParts();
    return opened.setHead(sealed.getHead().toBuilder().setBatches(batches)).build();
  }

  /** A keeper of an older release leaves the lineage out of the head. */
  private static boolean describes(CopyHead head, CopyLabel last) {
    return head.getPosition().equals(last.getPosition())
        && (!head.hasLineage() || head.getLineage().equals(last.getLineage()));
  }

  public static boolean follows(CopyLabel next, CopyLabel last) {
    return next.getBase().equals(last.getBase())
        && next.getBaseParts() == last.getBaseParts()
        && next.getNumber() == last.getNumber() + 1
        && next.getAfter().equals(last.getPosition());
  }

  /** Whether the pieces up to this one hold the whole snapshot. */
  public static boolean whole(CopyLabel last) {
    return last.getNumber() + 1 >= last.getBaseParts();
  }

  /** Whether the leader had applied nothing beyond this piece. */
  public static boolean current(CopyLabel label) {
    return label.getTimeMillis() != 0;
  }

  public static CopyLabel labelOf(ByteString piece) {
    return pieceOf(piece).getLabel();
  }

  public static CopyPiece pieceOf(ByteString piece) {
    try {
      return CopyPiece.parseFrom(piece);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** What follows the snapshot in an opened copy. */
  public static Stream<RaftBatch> batchesOf(CatalogueCopy opened) {
    int state = opened.getPartsCount() - opened.getHead().getBatches();
    return opened.getPartsList().stream().skip(state).map(SealedCopy::parseBatch);
  }

  private static RaftBatch parseBatch(ByteString batch) {
    try {
      return RaftBatch.parseFrom(batch);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
