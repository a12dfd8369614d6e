package org.deskfarm.core.quorum.member;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Set;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Notary;
import org.deskfarm.core.quorum.log.Lineages;
import org.deskfarm.core.quorum.log.MetadataBackupStore;
import org.deskfarm.core.quorum.log.Positions;
import org.deskfarm.core.quorum.log.SealedCopy;
import org.deskfarm.format.wire.CopyHead;
import org.deskfarm.format.wire.CopyLabel;
import org.deskfarm.format.wire.CopyPiece;
import org.deskfarm.format.wire.Keep;
import org.deskfarm.format.wire.Kept;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.RecoveryMessage;
import org.jspecify.annotations.Nullable;

/** Keeps the sealed pieces that a leader sends, one at a time. It can't read them. */
final class MetadataBackupReceiver {
  private final MetadataBackupStore shelf;

  private final Notary notary;

  /** The certificates of the leaders that sealed the pieces up to {@link #last}. */
  private final Set<ByteString> sealers = new HashSet<>();

  private boolean loaded;
  private boolean busy;
  private boolean unreadable;
  private Position copyEnd = Position.getDefaultInstance();

  /** The last piece of the draft if there is one, or else of the copy. */
  private @Nullable CopyLabel last;

  private boolean drafting;
  private Runnable answer = () -> {};

  MetadataBackupReceiver(MetadataBackupStore shelf, Notary notary) {
    this.notary = notary;
    this.shelf = shelf;
  }

  /** A piece that doesn't fit is dropped, and the answer tells the leader which one would. */
  void receive(Link leader, Keep keep) {
    answer = () -> tell(leader, keep.getSerial());
    if (busy) {
      CopyDownload.send(leader, RecoveryMessage.newBuilder().setStoring(keep.getSerial()));
      return;
    }
    CopyLabel label = keep.getPiece().getLabel();
    if (!loaded) {
      load();
    } else if (keep.hasPiece()
        && (label.getNumber() == 0 || (last != null && SealedCopy.follows(label, last)))) {
      write(keep.getPiece());
    } else {
      answer.run();
    }
  }

  private void load() {
    busy = true;
    shelf.load(
        copy -> {
          busy = false;
          loaded = true;
          drafting = false;
          copyEnd = copy.getHead().getPosition();
          unreadable = copy.getUnreadable();
          last =
              copy.getHead().getInPieces() && !copy.getUnreadable()
                  ? SealedCopy.labelOf(copy.getPartsList().getLast())
                  : null;
          if (last != null) {
            copy.getPartsList().forEach(piece -> noteSealer(SealedCopy.pieceOf(piece)));
          }
          answer.run();
        });
  }

  private void write(CopyPiece piece) {
    CopyLabel label = piece.getLabel();
    busy = true;
    if (label.getNumber() == 0) {
      drafting = true;
      sealers.clear();
    }
    noteSealer(piece);
    if (!drafting) {
      shelf.extend(piece, synced -> written(label, synced, false));
    } else if (SealedCopy.current(label) && supersedesCopy(label)) {
      // Only now, so that a change which this keeper has answered for is never off its disk.
      shelf.draft(
          piece,
          synced -> {
            if (synced) {
              shelf.install(
                  unreadable
                      || (copyEnd.getEpoch() != 0
                          && copyEnd.getEpoch() < label.getPosition().getEpoch()),
                  installed -> written(label, installed, false));
            } else {
              written(label, false, true);
            }
          });
    } else {
      shelf.draft(piece, synced -> written(label, synced, true));
    }
  }

  private void noteSealer(CopyPiece piece) {
    piece.getContent().getKey().getCertificatesList().stream().limit(1).forEach(sealers::add);
  }

  private boolean supersedesCopy(CopyLabel label) {
    var head =
        CopyHead.newBuilder().setPosition(label.getPosition()).setLineage(label.getLineage());
    return Lineages.holds(head.build(), Positions.change(copyEnd));
  }

  private void written(CopyLabel label, boolean synced, boolean draft) {
    busy = false;
    last = synced ? label : null;
    drafting = draft;
    if (synced) {
      copyEnd = draft ? copyEnd : label.getPosition();
      unreadable &= draft;
      answer.run();
    }
  }

  private void tell(Link leader, long serial) {
    var kept =
        Kept.newBuilder()
            .setSerial(serial)
            .setDraft(drafting)
            .setCopyChange(Positions.change(copyEnd));
    if (last != null) {
      kept.setLast(last)
          .setRevokedSealer(sealers.stream().anyMatch(notary::bars))
          .setDisowns(drafting && Lineages.lacks(last.getLineage(), Positions.change(copyEnd)));
    }
    CopyDownload.send(leader, RecoveryMessage.newBuilder().setKept(kept));
  }
}
