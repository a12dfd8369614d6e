package org.deskfarm.client.put;

import static java.util.Objects.requireNonNull;
import static org.deskfarm.format.Replication.COPIES;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.deskfarm.client.get.Download;
import org.deskfarm.format.BulkOutputStream;
import org.deskfarm.format.schema.Judgements;
import org.deskfarm.format.text.ReadBack;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.transfer.Transfers;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a put would only replace files with themselves, by reading them back. Leaving such
 * files alone keeps the trash empty, and keeps them the same input to a job with a token.
 */
public final class Comparison {
  private Comparison() {}

  /**
   * The result of a put that need store nothing, as all is there already, three times over. {@link
   * #stillHolds} has the last word.
   */
  public static Optional<PutResult> unchanged(
      PutSource source, OpenedFiles stored, PutOptions options, Transfers transfers)
      throws IOException, InterruptedException {
    Function<String, String> relative = path -> within(stored.getBase(), path);
    List<NamedFile> files = stored.getFilesList();
    if (!source.isRepeatable()
        || source.files.size() != files.size()
        || !hasEmptyFoldersOf(source, stored)) {
      return Optional.empty();
    }
    Set<Long> objects = new HashSet<>();
    for (int i = 0; i < files.size(); i++) {
      SourceFile local = source.files.get(i);
      Manifest manifest = files.get(i).getManifest();
      if (!local.name().equals(relative.apply(files.get(i).getPath()))
          || !Objects.equals(
              options.readings().of(local.name()),
              manifest.hasReading() ? manifest.getReading() : null)
          || Judgements.hasOutdatedIndex(manifest)
          || !checksumsMatch(local, manifest)) {
        return Optional.empty();
      }
      objectsOf(files.get(i)).forEach(objects::add);
    }
    return transfers.checkCopies(objects).soundOn(COPIES).equals(objects)
            && !anySharesItsKey(files, transfers)
            && bytesMatch(source.files, files, transfers)
        ? Optional.of(new PutResult(files.size(), source.bytes(), 0, true, EmptyRows.NONE))
        : Optional.empty();
  }

  /**
   * Whether what was compared is still all that is stored.
   *
   * @param forPut it lacks the empty folders that a replacement would leave in place
   */
  public static boolean stillHolds(PutSource source, OpenedFiles compared, OpenedFiles forPut) {
    return Set.copyOf(source.emptyFolders).containsAll(emptyFoldersOf(forPut))
        && forPut.toBuilder()
            .clearEmptyFolders()
            .build()
            .equals(compared.toBuilder().clearEmptyFolders().build());
  }

  private static boolean hasEmptyFoldersOf(PutSource source, OpenedFiles stored) {
    Set<String> folders = new HashSet<>();
    for (String empty : emptyFoldersOf(stored)) {
      String folder = empty;
      while (folders.add(folder)) {
        folder = folder.substring(0, Math.max(0, folder.lastIndexOf('/')));
      }
    }
    return folders.containsAll(source.emptyFolders);
  }

  private static List<String> emptyFoldersOf(OpenedFiles stored) {
    return stored.getEmptyFoldersList().stream()
        .map(path -> within(stored.getBase(), path))
        .toList();
  }

  /**
   * Only storing such files again can part them. No manifest tells the first of a pack from a lone
   * file.
   */
  private static boolean anySharesItsKey(List<NamedFile> files, Transfers transfers)
      throws InterruptedException {
    List<NamedFile> small =
        files.stream()
            .filter(file -> file.getManifest().getSize() <= Pack.LARGEST_FILE_BYTES)
            .filter(
                file ->
                    file.getManifest().getChunksCount() == 1
                        && !file.getManifest().getChunks(0).getEnclosed())
            .toList();
    try {
      return new Download(transfers).anySharesItsKey(small);
    } catch (IOException _) {
      // The put that follows mends it.
      return true;
    }
  }

  /** Those of these files that have just the bytes of their stored ones, three times over. */
  public static List<SourceFile> same(Map<SourceFile, NamedFile> pairs, Transfers transfers)
      throws IOException, InterruptedException {
    List<SourceFile> likely = new ArrayList<>();
    Set<Long> objects = new HashSet<>();
    for (var pair : pairs.entrySet()) {
      try {
        if (checksumsMatch(pair.getKey(), pair.getValue().getManifest())) {
          likely.add(pair.getKey());
          objectsOf(pair.getValue()).forEach(objects::add);
        }
      } catch (IOException _) {
        // It is to be sent then, which reports what is wrong with it.
      }
    }
    Set<Long> safe = transfers.checkCopies(objects).soundOn(COPIES);
    likely.removeIf(file -> !objectsOf(requireNonNull(pairs.get(file))).allMatch(safe::contains));
    List<NamedFile> stored = likely.stream().map(pairs::get).toList();
    return bytesMatch(likely, stored, transfers) ? likely : List.of();
  }

  /**
   * One of these stored files that has just the local one's bytes, or null. None is empty. One that
   * is out of reach counts if its checksum agrees.
   */
  public static @Nullable NamedFile twinAmong(
      SourceFile local, List<NamedFile> stored, Transfers transfers) throws InterruptedException {
    Map<Integer, Integer> checksumsOfStarts = new HashMap<>();
    for (NamedFile file : stored) {
      Chunk first = file.getManifest().getChunks(0);
      int own =
          checksumsOfStarts.computeIfAbsent(
              first.getLength(), length -> checksumOfStart(local, length));
      if ((!first.hasChecksum() || first.getChecksum() == own)
          && compare(List.of(local), List.of(file), transfers) != Bytes.DIFFERENT) {
        return file;
      }
    }
    return null;
  }

  private static int checksumOfStart(SourceFile local, int length) {
    try (InputStream in = local.open()) {
      byte[] bytes = in.readNBytes(length);
      return ReadBack.checksum(bytes, 0, bytes.length);
    } catch (IOException _) {
      // Sending it reports what is wrong with it.
      return 0;
    }
  }

  /** The name that a put to {@code base} has for this stored path. */
  static String within(String base, String path) {
    return path.substring(Math.min(path.length(), base.length() + 1));
  }

  /** Those of its chunks, and of its stored text's if it was opened with that. */
  public static LongStream objectsOf(NamedFile file) {
    Manifest manifest = file.getManifest();
    return Stream.concat(
            manifest.getChunksList().stream(), manifest.getUnpacked().getChunksList().stream())
        .mapToLong(chunk -> chunk.getObject().getId());
  }

  private static boolean bytesMatch(
      List<SourceFile> files, List<NamedFile> stored, Transfers transfers)
      throws InterruptedException {
    // The put that follows mends a stored file, and reports what is wrong with a local one.
    return compare(files, stored, transfers) == Bytes.SAME;
  }

  private enum Bytes {
    SAME,
    DIFFERENT,
    UNREAD
  }

  private static Bytes compare(List<SourceFile> files, List<NamedFile> stored, Transfers transfers)
      throws InterruptedException {
    var local = new Expected(files);
    try (local) {
      new Download(transfers).toStream(stored, local);
      for (SourceFile file : files) {
        file.requireUnchanged(file.size());
      }
      return Bytes.SAME;
    } catch (IOException _) {
      return local.differs ? Bytes.DIFFERENT : Bytes.UNREAD;
    }
  }

  /** Only spares most changed files the reading back: whole formats have but one CRC a length. */
  private static boolean checksumsMatch(SourceFile local, Manifest stored) throws IOException {
    if (local.size() != stored.getSize()) {
      return false;
    }
    try (InputStream in = local.open()) {
      for (Chunk chunk : stored.getChunksList()) {
        byte[] bytes = in.readNBytes(chunk.getLength());
        if (!chunk.hasChecksum()
            || ReadBack.checksum(bytes, 0, bytes.length) != chunk.getChecksum()) {
          return false;
        }
      }
    }
    return true;
  }

  /** Fails as soon as it is written anything but the bytes of these files, end to end. */
  private static final class Expected extends BulkOutputStream {
    private final Iterator<SourceFile> files;
    private InputStream file = InputStream.nullInputStream();
    private volatile boolean differs;

    Expected(List<SourceFile> files) {
      this.files = files.iterator();
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      byte[] local = new byte[length];
      int count = file.readNBytes(local, 0, length);
      while (count < length && files.hasNext()) {
        file.close();
        file = files.next().open();
        count += file.readNBytes(local, count, length - count);
      }
      if (!Arrays.equals(local, 0, count, bytes, offset, offset + length)) {
        differs = true;
        throw new IOException("the files differ");
      }
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
