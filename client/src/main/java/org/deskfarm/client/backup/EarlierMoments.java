package org.deskfarm.client.backup;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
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
  private final List<String> objections = new ArrayList<>();

  private long lastOwnMillis = Long.MIN_VALUE;

  EarlierMoments(MomentFiles files, CatalogueSeal seal, BackupSource.History history)
      throws IOException {
    names = files.list();
    X500Principal authority =
        authorityOf(seal.seal(CopyLabel.getDefaultInstance(), ByteString.EMPTY).getContent());
    for (String name : names) {
      try {
        MomentStart start = files.start(name);
        if (!authorityOf(start.getContent()).equals(authority)) {
          objections.add(files.pathOf(name) + " is another cluster's moment");
        } else if (!history.includes(start.getEra())) {
          objections.add(
              files.pathOf(name)
                  + " is from before the catalogue was recovered or put back, and may have files"
                  + " that the cluster has lost");
        } else {
          lastOwnMillis = files.writtenMillis(name);
        }
      } catch (IOException e) {
        objections.add("%s can't be read (%s)".formatted(files.pathOf(name), e.getMessage()));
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

  /** Only unless they {@link #areAllOwn}. */
  IOException refusal(String advice) {
    return new IOException(objections.getLast() + ", so nothing was changed. " + advice);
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
