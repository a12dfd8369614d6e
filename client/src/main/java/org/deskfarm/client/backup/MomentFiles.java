package org.deskfarm.client.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.DigestOutputStream;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.deskfarm.core.store.state.Restoration;
import org.deskfarm.format.Digests;
import org.deskfarm.format.wire.BackupHead;
import org.deskfarm.format.wire.CopyLabel;
import org.deskfarm.format.wire.CopyPiece;
import org.deskfarm.format.wire.MomentEnd;
import org.deskfarm.format.wire.MomentStart;
import org.deskfarm.net.CatalogueSeal;
import org.deskfarm.net.SealOpener;
import org.jspecify.annotations.Nullable;

/**
 * The moments in a backup's folder, which users know as restore points. See docs/formats/backup.md.
 */
final class MomentFiles {
  private static final Pattern NAME = Pattern.compile("\\d{6}-[0-9TZ-]+");
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

  private final Share share;
  private final Path catalogues;

  MomentFiles(Share share, Path folder) {
    this.share = share;
    catalogues = folder.resolve("catalogues");
  }

  static int numberOf(String name) {
    return Integer.parseInt(name.substring(0, 6));
  }

  void makeFolder() throws IOException {
    share.makeFolder(catalogues);
  }

  /** Oldest first. */
  List<String> list() throws IOException {
    return share.list(catalogues).stream().filter(NAME.asMatchPredicate()).toList();
  }

  Path pathOf(String name) {
    return catalogues.resolve(name);
  }

  /** By the folder's own clock. */
  long writtenMillis(String name) throws IOException {
    return share.attributes(pathOf(name)).lastModifiedTime().toMillis();
  }

  /** To be called once its objects are synced. Returns its name. */
  String write(
      int number, BackupSource.Taken taken, LongSet objects, CatalogueSeal seal, FolderTurn turn)
      throws IOException {
    Moment moment = taken.moment();
    int parts = moment.parts().size();
    ByteString.Output file = ByteString.newOutput();
    var out = new DigestOutputStream(file, Digests.sha256());
    CopyPiece head = seal.seal(label(0, parts), moment.head().toByteString());
    MomentStart.newBuilder()
        .setLabel(head.getLabel())
        .setContent(head.getContent())
        .setEra(taken.history().eras().now())
        .setRestoring(taken.history().restoring())
        .build()
        .writeDelimitedTo(out);
    for (int piece = 1; piece <= parts; piece++) {
      seal.seal(label(piece, parts), moment.parts().get(piece - 1)).writeDelimitedTo(out);
    }
    MomentEnd.newBuilder().addAllObjects(objects).build().writeDelimitedTo(out);
    file.write(out.getMessageDigest().digest());
    String time = TIME.format(Instant.ofEpochMilli(moment.head().getTimeMillis()));
    String name = String.format(Locale.ROOT, "%06d-%s", number, time);
    turn.write(pathOf(name), file.toByteString());
    share.syncFolder(catalogues);
    return name;
  }

  void delete(List<String> names, FolderTurn turn) throws IOException {
    for (String name : names) {
      turn.delete(pathOf(name));
    }
    share.syncFolder(catalogues);
  }

  MomentStart start(String name) throws IOException {
    try (InputStream in = share.open(pathOf(name))) {
      return next(MomentStart.parser(), in);
    }
  }

  /**
   * Reads it all with no key, and throws if it is damaged. Returns its objects, or null for version
   * 1, which neither lists them nor has a checksum.
   */
  @Nullable List<Long> check(String name) throws IOException {
    try (var file = new BufferedInputStream(share.open(pathOf(name)))) {
      var in = new DigestInputStream(file, Digests.sha256());
      MomentStart start = next(MomentStart.parser(), in);
      for (int piece = 0; piece < start.getLabel().getBaseParts(); piece++) {
        next(CopyPiece.parser(), in);
      }
      MomentEnd end = start.hasEra() ? next(MomentEnd.parser(), in) : null;
      byte[] checksum = end == null ? new byte[0] : in.getMessageDigest().digest();
      if (!Arrays.equals(checksum, file.readAllBytes())) {
        throw new IOException("it fails its checksum");
      }
      return end == null ? null : end.getObjectsList();
    }
  }

  ByteString checksum(String name) throws IOException {
    try (var in = new DigestInputStream(share.open(pathOf(name)), Digests.sha256())) {
      in.transferTo(OutputStream.nullOutputStream());
      return ByteString.copyFrom(in.getMessageDigest().digest());
    }
  }

  Moment open(String name, SealOpener opener) throws IOException {
    List<ByteString> pieces = new ArrayList<>();
    try (InputStream in = new BufferedInputStream(share.open(pathOf(name)))) {
      CopyPiece first = next(CopyPiece.parser(), in);
      int parts = first.getLabel().getBaseParts();
      for (int number = 0; number <= parts; number++) {
        CopyPiece.Builder piece =
            (number == 0 ? first : next(CopyPiece.parser(), in))
                .toBuilder().setLabel(label(number, parts));
        // So a piece opens only in its own place, and beside its own head.
        piece.getContentBuilder().setKey(first.getContent().getKey());
        pieces.add(opener.openPiece(piece.build()));
      }
    } catch (FileSystemException unreadable) {
      throw unreadable;
    } catch (IOException e) {
      throw new IOException(
          pathOf(name)
              + (pieces.isEmpty()
                  ? " doesn't open with that authority's key: it is another cluster's, or damaged"
                  : " is damaged")
              + ". --restore-point names another file of that folder",
          e);
    }
    BackupHead head =
        pieces.isEmpty()
            ? BackupHead.getDefaultInstance()
            : BackupHead.parseFrom(pieces.removeFirst());
    if (head.getVersion() < 1 || head.getVersion() > Restoration.VERSION) {
      throw new IOException(
          "the backup has format " + head.getVersion() + ", which this deskfarm can't read");
    }
    return new Moment(head, pieces);
  }

  private static <T> T next(Parser<T> parser, InputStream in) throws IOException {
    T message = parser.parseDelimitedFrom(in);
    if (message == null) {
      throw new EOFException("it is cut short");
    }
    return message;
  }

  private static CopyLabel label(int number, int parts) {
    return CopyLabel.newBuilder().setNumber(number).setBaseParts(parts).build();
  }
}
