package org.deskfarm.client.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.deskfarm.core.store.state.Restoration;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.wire.BackupHead;
import org.deskfarm.format.wire.CopyLabel;
import org.deskfarm.format.wire.CopyPiece;
import org.deskfarm.net.CatalogueSeal;
import org.deskfarm.net.FolderSync;
import org.deskfarm.net.SealOpener;
import org.jspecify.annotations.Nullable;

/**
 * A backup's files. Each gets its name only when it is whole and synced. See
 * docs/formats/backup.md.
 */
final class BackupFolder {
  private static final Pattern MOMENT = Pattern.compile("(\\d{6})-[0-9TZ-]+");
  private static final Pattern OBJECT = Pattern.compile("[0-9a-f]{16}(\\.part)?");
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

  private final Path folder;
  private final Path catalogues;
  private final Path objects;

  BackupFolder(Path folder) {
    this.folder = folder;
    catalogues = folder.resolve("catalogues");
    objects = folder.resolve("objects");
  }

  /** Makes the folder if it is new, and keeps other backups out until the result is closed. */
  FileChannel lock() throws IOException {
    Files.createDirectories(catalogues);
    Files.createDirectories(objects);
    FileChannel lock =
        FileChannel.open(
            folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new IOException("another backup is writing to " + folder);
    }
    return lock;
  }

  /** Oldest first. */
  List<String> moments() throws IOException {
    if (Files.notExists(catalogues)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(catalogues)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(MOMENT.asMatchPredicate())
          .sorted()
          .toList();
    }
  }

  /**
   * After a disaster, the nightly backup may run before the restore. Its empty moment would hide
   * the real ones, and pruning would delete the only copy of everything. A cluster that was
   * restored from here has some of these objects, and may add to them. It may be only a drill, so
   * it never prunes the other's moments.
   */
  void requireOwn(CatalogueSeal seal, List<Moment.Needed> needed, boolean prune)
      throws IOException {
    List<String> moments = moments();
    Optional<X500Principal> own = authorityOf(seal.seal(label(0, 0), ByteString.EMPTY));
    if (!moments.isEmpty()
        && moments.reversed().stream().map(this::authorityOf).noneMatch(own::equals)
        && needed.stream().noneMatch(object -> Files.exists(pathOf(object.id())))) {
      throw new IOException(
          folder
              + " holds another cluster's backup, so nothing was changed. Restore that first, or"
              + " back up to another folder");
    }
    for (String moment : prune ? moments.reversed() : List.<String>of()) {
      if (authorityOf(moment).filter(other -> !own.equals(Optional.of(other))).isPresent()) {
        throw new IOException(
            catalogues.resolve(moment)
                + " is another cluster's moment, so nothing was changed. Leave out --prune, or"
                + " delete that cluster's moments if nobody needs them");
      }
    }
  }

  /** Empty if the moment can't be read. */
  private Optional<X500Principal> authorityOf(String moment) {
    try (InputStream in = Files.newInputStream(catalogues.resolve(moment))) {
      return authorityOf(nextPiece(in));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Each authority draws a name of its own. */
  private static Optional<X500Principal> authorityOf(CopyPiece piece) {
    List<ByteString> chain = piece.getContent().getKey().getCertificatesList();
    try {
      return !chain.isEmpty()
              && CertificateFactory.getInstance("X.509")
                      .generateCertificate(chain.getLast().newInput())
                  instanceof X509Certificate top
          ? Optional.of(top.getIssuerX500Principal())
          : Optional.empty();
    } catch (CertificateException _) {
      return Optional.empty();
    }
  }

  /** By the folder's own clock. */
  FileTime lastFinished() throws IOException {
    return moments().isEmpty()
        ? FileTime.fromMillis(0)
        : Files.getLastModifiedTime(catalogues.resolve(moments().getLast()));
  }

  /** It is read and checked unless it is older than {@code trusted}. */
  boolean has(Moment.Needed needed, FileTime trusted) throws IOException {
    try {
      BasicFileAttributes file =
          Files.readAttributes(pathOf(needed.id()), BasicFileAttributes.class);
      return file.size() == needed.object().getSize()
          && (file.lastModifiedTime().compareTo(trusted) < 0 || read(needed) != null);
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** Null if it is missing or damaged. */
  @Nullable ByteBuffer read(Moment.Needed needed) throws IOException {
    try {
      Path file = pathOf(needed.id());
      return Files.size(file) == needed.object().getSize()
          ? needed.verified(ByteBuffer.wrap(Files.readAllBytes(file)))
          : null;
    } catch (NoSuchFileException | DamagedObjectException _) {
      return null;
    }
  }

  void write(long id, ByteBuffer bytes) throws IOException {
    Files.createDirectories(pathOf(id).getParent());
    write(pathOf(id), UnsafeByteOperations.unsafeWrap(bytes));
  }

  /** To be called once its objects are here. Returns its name. */
  String write(Moment moment, CatalogueSeal seal) throws IOException {
    try (Stream<Path> folders = Files.walk(objects, 1)) {
      for (Path each : folders.filter(Files::isDirectory).toList()) {
        FolderSync.sync(each);
      }
    }
    FolderSync.sync(folder);
    ByteString.Output sealed = ByteString.newOutput();
    for (int piece = 0; piece <= moment.parts().size(); piece++) {
      ByteString content =
          piece == 0 ? moment.head().toByteString() : moment.parts().get(piece - 1);
      seal.seal(label(piece, moment.parts().size()), content).writeDelimitedTo(sealed);
    }
    int number =
        moments().isEmpty() ? 1 : Integer.parseInt(moments().getLast().substring(0, 6)) + 1;
    String name =
        String.format(
            Locale.ROOT,
            "%06d-%s",
            number,
            TIME.format(Instant.ofEpochMilli(moment.head().getTimeMillis())));
    write(catalogues.resolve(name), sealed.toByteString());
    FolderSync.sync(catalogues);
    return name;
  }

  Moment open(String name, SealOpener opener) throws IOException {
    List<ByteString> pieces = new ArrayList<>();
    try (InputStream in = new BufferedInputStream(Files.newInputStream(catalogues.resolve(name)))) {
      CopyPiece first = nextPiece(in);
      int parts = first.getLabel().getBaseParts();
      for (int number = 0; number <= parts; number++) {
        CopyPiece.Builder piece =
            (number == 0 ? first : nextPiece(in)).toBuilder().setLabel(label(number, parts));
        // So a piece opens only in its own place, and beside its own head.
        piece.getContentBuilder().setKey(first.getContent().getKey());
        pieces.add(opener.openPiece(piece.build()));
      }
    } catch (FileSystemException unreadable) {
      throw unreadable;
    } catch (IOException e) {
      throw new IOException(
          catalogues.resolve(name)
              + (pieces.isEmpty()
                  ? " doesn't open with that authority's key: it is another cluster's, or damaged"
                  : " is damaged")
              + ". --moment names another file of that folder",
          e);
    }
    BackupHead head =
        pieces.isEmpty()
            ? BackupHead.getDefaultInstance()
            : BackupHead.parseFrom(pieces.removeFirst());
    if (head.getVersion() != Restoration.VERSION) {
      throw new IOException(
          "the backup has format " + head.getVersion() + ", which this deskfarm can't read");
    }
    return new Moment(head, pieces);
  }

  /** Deletes all moments but the last, and then every object but its own. */
  void prune(List<Moment.Needed> kept) throws IOException {
    for (String old : moments().reversed().stream().skip(1).toList()) {
      Files.delete(catalogues.resolve(old));
    }
    FolderSync.sync(catalogues);
    Set<String> names =
        kept.stream().map(needed -> ObjectIds.name(needed.id())).collect(Collectors.toSet());
    try (Stream<Path> files =
        Files.find(
            objects,
            2,
            (file, _) ->
                OBJECT.matcher(file.getFileName().toString()).matches()
                    && !names.contains(file.getFileName().toString()))) {
      for (Path file : files.toList()) {
        Files.delete(file);
      }
    }
  }

  private Path pathOf(long id) {
    return objects
        .resolve(ObjectIds.name(ObjectIds.hash(id)).substring(0, 2))
        .resolve(ObjectIds.name(id));
  }

  private static CopyPiece nextPiece(InputStream in) throws IOException {
    CopyPiece piece = CopyPiece.parseDelimitedFrom(in);
    if (piece == null) {
      throw new EOFException();
    }
    return piece;
  }

  private static CopyLabel label(int number, int parts) {
    return CopyLabel.newBuilder().setNumber(number).setBaseParts(parts).build();
  }

  private static void write(Path target, ByteString bytes) throws IOException {
    Path draft = target.resolveSibling(target.getFileName() + ".part");
    try (var out = new FileOutputStream(draft.toFile())) {
      bytes.writeTo(out);
      out.getFD().sync();
    }
    if (!UnsafeByteOperations.unsafeWrap(Files.readAllBytes(draft)).equals(bytes)) {
      throw new IOException(draft + " does not read back as it was written");
    }
    Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
  }
}
