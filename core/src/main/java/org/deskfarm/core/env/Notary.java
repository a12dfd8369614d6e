package org.deskfarm.core.env;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.deskfarm.format.wire.Holder;
import org.deskfarm.format.wire.Issuer;
import org.deskfarm.format.wire.Revocation;

/** Signs for the leader, in the background. */
public interface Notary {
  /** When a certificate is issued and when it expires, whatever the clock of the PC that signs. */
  record Validity(Instant issued, Instant expires) {}

  /** For a process that has no keys, such as a simulated one. */
  Notary NONE =
      new Notary() {
        @Override
        public void certify(
            Issuer issuer, Holder holder, Validity validity, Consumer<ByteString> done) {
          done.accept(ByteString.EMPTY);
        }

        @Override
        public void publish(Issuer issuer, List<Revocation> revocations) {}
      };

  /** Calls back on the {@link Loop} with a certificate, which is empty if none could be made. */
  void certify(Issuer issuer, Holder holder, Validity validity, Consumer<ByteString> done);

  /** Whether a peer's certificate (DER) is known to have been revoked. Any thread may ask. */
  default boolean bars(ByteString certificate) {
    return false;
  }

  /** The generation below which this name's certificates are known to be revoked, or 0. */
  default long barredBelow(Identity identity) {
    return 0;
  }

  /** Signs these revocations, and spreads them to everyone. */
  void publish(Issuer issuer, List<Revocation> revocations);
}
