package org.deskfarm.net;

import io.netty.util.AttributeKey;
import java.util.Optional;
import org.deskfarm.format.wire.Holdings;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.RecoveryMessage;
import org.deskfarm.format.wire.Seating;

/**
 * What is believed of a peer whose certificate bars it from a seat. Every control message passes
 * here before anything decides on it, so such a peer can't speak as the leader or a seat, whatever
 * software it runs.
 */
final class Seatless {
  /** Set on a connection whose other end showed such a certificate. */
  static final AttributeKey<Boolean> MARK = AttributeKey.valueOf("seatless");

  private Seatless() {}

  static Optional<Message> credible(Message message) {
    return switch (message.getKindCase()) {
      // The list of revocations is signed, and the rest only asks or speaks of the sender.
      case REQUEST, HELLO, REPORT, WHO_LEADS, REVOCATIONS -> Optional.of(message);

      case SEATING -> Optional.of(addressesIn(message.getSeating()));
      case RECOVERY ->
          asKeeper(message.getRecovery())
              .map(said -> Message.newBuilder().setRecovery(said).build());
      default -> Optional.empty();
    };
  }

  /** It may keep a copy in pieces, since each piece shows which leader sealed it. */
  private static Optional<RecoveryMessage> asKeeper(RecoveryMessage message) {
    return switch (message.getKindCase()) {
      case KEPT, STORING, PART -> Optional.of(message);
      case HOLDINGS -> {
        var holdings =
            Holdings.newBuilder()
                .setUnreadable(message.getHoldings().getUnreadable())
                .setRelease(message.getHoldings().getRelease());
        if (message.getHoldings().getCopy().getInPieces()) {
          holdings.setCopy(message.getHoldings().getCopy());
        }
        yield Optional.of(RecoveryMessage.newBuilder().setHoldings(holdings).build());
      }
      default -> Optional.empty();
    };
  }

  /**
   * An address is only a hint, since whoever answers there must show a certificate. A seating of no
   * epoch is never followed, so its keepers are only those whom a recovery should ask.
   */
  private static Message addressesIn(Seating told) {
    var hints =
        Seating.newBuilder()
            .addAllKeepers(told.getSeatsList())
            .addAllKeepers(told.getStandbysList())
            .addAllKeepers(told.getKeepersList())
            .addAllPeers(told.getPeersList());
    return Message.newBuilder().setSeating(hints).build();
  }
}
