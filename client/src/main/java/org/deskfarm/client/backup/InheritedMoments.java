package org.deskfarm.client.backup;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.deskfarm.format.Digests;
import org.deskfarm.format.wire.Inheritance;

/**
 * Moments of version 1 have no checksum and don't list their objects, and a backup can't open them.
 * So the first backup to meet them notes what it finds, and later ones notice any change.
 */
final class InheritedMoments {
  private static final int VERSION = 1;
  private static final int CHECKSUM_BYTES = 32;

  private final Share share;
  private final Path file;
  private final MomentFiles moments;
  private Inheritance noted = Inheritance.getDefaultInstance();

  InheritedMoments(Share share, Path folder, MomentFiles moments) {
    this.share = share;
    this.moments = moments;
    file = folder.resolve("inherited");
  }

  void note(List<String> names, Set<Long> objects, FolderTurn turn) throws IOException {
    if (names.isEmpty()) {
      return;
    }
    noted = read();
    Inheritance.Builder grown = noted.toBuilder();
    for (String name : names.stream().filter(name -> !noted.containsChecksums(name)).toList()) {
      try {
        grown.putChecksums(name, moments.checksum(name));
      } catch (IOException _) {
        // It is named as damaged when its turn comes to be checked.
      }
    }
    if (grown.getChecksumsCount() > noted.getChecksumsCount()) {
      noted = grown.setVersion(VERSION).clearObjects().addAllObjects(objects).build();
      turn.write(file, withChecksum(noted.toByteString()));
    }
  }

  /** Any of these may be needed. */
  List<Long> objects() {
    return noted.getObjectsList();
  }

  void check(String name) throws IOException {
    if (noted.containsChecksums(name)
        && !noted.getChecksumsOrThrow(name).equals(moments.checksum(name))) {
      throw new IOException("it fails its checksum");
    }
  }

  void forget(FolderTurn turn) throws IOException {
    try {
      turn.delete(file);
    } catch (NoSuchFileException _) {
      // Most folders have none.
    }
  }

  /** One that is damaged or unreadable says nothing. */
  private Inheritance read() {
    try {
      ByteString all = ByteString.copyFrom(share.read(file));
      ByteString content = all.substring(0, Math.max(0, all.size() - CHECKSUM_BYTES));
      return Inheritance.parseFrom(withChecksum(content).equals(all) ? content : ByteString.EMPTY);
    } catch (IOException _) {
      return Inheritance.getDefaultInstance();
    }
  }

  private static ByteString withChecksum(ByteString content) {
    return content.concat(ByteString.copyFrom(Digests.sha256().digest(content.toByteArray())));
  }
}
