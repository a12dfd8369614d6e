package org.deskfarm.net;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Identity.Role;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Notary;
import org.deskfarm.format.wire.Holder;
import org.deskfarm.format.wire.Issuer;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.Revocation;
import org.deskfarm.format.wire.SignedRevocations;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spreads revocations over a process's control links, and signs them if it leads. Each end says
 * which version it has, on a new link and after a change, and whoever has the newer sends it. A
 * cluster that has revoked nobody sends nothing. Lists from two histories are sent whole, until
 * they reach a process that has led and signs their union.
 */
final class Gossip implements Notary {
  private static final Logger log = LoggerFactory.getLogger(Gossip.class);

  final CompletableFuture<Boolean> ownRevocation = new CompletableFuture<>();
  private final Credentials own;
  private final Loop loop;
  private final Connector connector;
  private final RevocationList list;
  private final Set<Link> links = ConcurrentHashMap.newKeySet();
  private volatile @Nullable Path file;
  private volatile @Nullable Issuer signer;

  Gossip(Credentials own, Loop loop, Connector connector) {
    this.own = own;
    this.loop = loop;
    this.connector = connector;
    list = connector.revocations;
  }

  void rememberIn(Path memory) {
    file = memory;
    list.load(memory);
    checkSelf();
  }

  void opened(Link link) {
    links.add(link);
    if (list.signed().getVersion() > 0) {
      tell(link);
    }
  }

  void broken(Link link) {
    links.remove(link);
  }

  void receive(Link from, SignedRevocations theirs) {
    SignedRevocations ours = list.signed();
    if (!theirs.getList().isEmpty()) {
      adopt(theirs);
      if (theirs.getOthersCount() > 0) {
        // It stood in for a word of its version, which may be the lower.
        tellVersion(from);
      }
    } else if (theirs.getVersion() < ours.getVersion()) {
      from.send(Message.newBuilder().setRevocations(ours).build());
    } else if (theirs.getVersion() > ours.getVersion()) {
      tellVersion(from);
    }
  }

  @Override
  public void certify(Issuer issuer, Holder holder, Validity validity, Consumer<ByteString> done) {
    Thread.startVirtualThread(
        () -> {
          ByteString certificate = certificate(issuer, holder, validity);
          loop.execute(() -> done.accept(certificate));
        });
  }

  @Override
  public void publish(Issuer issuer, List<Revocation> revocations) {
    signer = issuer;
    Thread.startVirtualThread(
        () -> {
          try {
            SignedRevocations signed = list.sign(issuer, revocations);
            loop.execute(() -> adopt(signed));
          } catch (GeneralSecurityException e) {
            log.error("Can't sign the list of revocations", e);
          }
        });
  }

  @Override
  public boolean bars(ByteString certificate) {
    try {
      X509Certificate parsed = Pem.certificate(certificate.toByteArray());
      return list.bars(Credentials.identityOf(parsed), parsed);
    } catch (GeneralSecurityException _) {
      // Nothing that it vouches for will be accepted anyway.
      return false;
    }
  }

  @Override
  public long barredBelow(Identity identity) {
    return list.barredBelow(identity);
  }

  private static ByteString certificate(Issuer issuer, Holder holder, Validity validity) {
    try {
      var identity = new Identity(Role.valueOf(holder.getRole()), holder.getName());
      boolean seatless = identity.role() == Role.PEER && !holder.getMayHoldSeat();
      String subject = Credentials.subjectOf(identity) + (seatless ? Credentials.SEATLESS : "");
      PublicKey key = Keys.decodePublic(holder.getPublicKey().toByteArray());
      return Pem.der(Authority.of(issuer).certify(subject, key, holder.getGeneration(), validity));
    } catch (GeneralSecurityException e) {
      log.warn("Can't certify {}: {}", holder.getName(), e.toString());
      return ByteString.EMPTY;
    }
  }

  private void adopt(SignedRevocations signed) {
    if (list.adopt(signed)) {
      connector.closeRevoked();
      links.forEach(this::tell);
      Issuer issuer = signer;
      if (issuer != null && list.signed().getOthersCount() > 0) {
        publish(issuer, List.of());
      }
      Path memory = file;
      if (memory != null) {
        Thread.startVirtualThread(() -> list.save(memory));
      }
      checkSelf();
    }
  }

  private void checkSelf() {
    if (list.bars(own.identity(), own.certificate)) {
      ownRevocation.complete(true);
    }
  }

  private void tell(Link link) {
    SignedRevocations ours = list.signed();
    if (ours.getOthersCount() > 0) {
      link.send(Message.newBuilder().setRevocations(ours).build());
    } else {
      tellVersion(link);
    }
  }

  private void tellVersion(Link link) {
    var version = SignedRevocations.newBuilder().setVersion(list.signed().getVersion());
    link.send(Message.newBuilder().setRevocations(version).build());
  }
}
