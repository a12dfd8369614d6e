package org.deskfarm.client.backup;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import javax.security.auth.x500.X500Principal;
import org.deskfarm.format.wire.CopyLabel;
import org.deskfarm.format.wire.MomentStart;
import org.deskfarm.format.wire.Sealed;
import org.deskfarm.net.CatalogueSeal;

/**
 * The moments that a backup finds in its folder, and whose they are. After a disaster, the nightly
 * backup may run before the restore, when those moments are the only copy of everything. So one is
 * this cluster's own only if it has this authority, and the catalogue has every commit that it has.
 */
final class EarlierMoments {
  /** Oldest first. */
  final List<String> names;

  /** For each that is not known to be this cluster's own, the reason. */
  private final SequencedMap<String, String> objections = new LinkedHashMap<>();

  final List<String> ofVersion1 = new ArrayList<>();

  private final MomentFiles files;
  private int madeDuringRestore;
  private long lastOwnMillis = Long.MIN_VALUE;

  EarlierMoments(MomentFiles files, CatalogueSeal seal, BackupSource.History history)
      throws IOException {
    this.files = files;
    names = files.list();
    X500Principal authority =
        authorityOf(seal.seal(CopyLabel.getDefaultInstance(), ByteString.EMPTY).getContent());
    for (String name : names) {
      try {
        MomentStart start = files.start(name);
        if (!start.hasEra()) {
          ofVersion1.add(name);
        }
        if (!authorityOf(start.getContent()).equals(authority)) {
          objections.put(name, files.pathOf(name) + " is another cluster's restore point");
        } else if (!history.includes(start.getEra())) {
          objections.put(
              name,
              files.pathOf(name)
                  + " is from before the catalogue was recovered or put back, and may have files"
                  + " that the cluster has lost");
        } else {
          lastOwnMillis = files.writtenMillis(name);
          madeDuringRestore += start.getRestoring() ? 1 : 0;
        }
      } catch (IOException e) {
        objections.put(name, "%s can't be read (%s)".formatted(files.pathOf(name), e.getMessage()));
      }
    }
  }

  int nextNumber() {
    return names.isEmpty() ? 1 : MomentFiles.numberOf(names.getLast()) + 1;
  }

  boolean areAllOwn() {
    return objections.isEmpty();
  }

  boolean areAllOthers() {
    return !names.isEmpty() && objections.size() == names.size();
  }

  /** Whether a backup of this cluster has ended well since the file was written. */
  boolean vouchFor(ChunkFiles.Listed file) {
    return file.writtenMillis() < lastOwnMillis;
  }

  /** Whether an unfinished restore may be of one of these. */
  boolean mayBeBeingRestored() {
    return madeDuringRestore < names.size();
  }

  /** Damage can make a moment seem anybody's. */
  boolean areOwnOrDamaged() {
    return objections.keySet().stream().noneMatch(this::isWhole);
  }

  /** Only unless they {@link #areAllOwn}. */
  String objection() {
    return objections.sequencedValues().getLast();
  }

  IOException refusal(String advice) {
    return new IOException(objection() + ", so nothing was changed. " + advice);
  }

  private boolean isWhole(String name) {
    try {
      var _ = files.check(name);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Each authority draws a name of its own. */
  private static X500Principal authorityOf(Sealed sealed) throws IOException {
    List<ByteString> chain = sealed.getKey().getCertificatesList();
    try {
      ByteString top = chain.isEmpty() ? ByteString.EMPTY : chain.getLast();
      return ((X509Certificate)
              CertificateFactory.getInstance("X.509").generateCertificate(top.newInput()))
          .getIssuerX500Principal();
    } catch (CertificateException e) {
      throw new IOException("its certificate is damaged", e);
    }
  }
}
