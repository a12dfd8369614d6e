package org.deskfarm.client.put;

import java.io.IOException;
import java.io.InputStream;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.deskfarm.format.text.ReadBack;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.transfer.Transfers;

/**
 * Tells whether a put would only replace files with themselves. It goes by the checksum of every
 * chunk, never by a file's time. Leaving such files alone keeps the trash empty, and keeps them the
 * same input to a job with a token.
 */
public final class Comparison {
  private Comparison() {}

  /** The result of a put that need store nothing, as all is there already and can be read. */
  public static Optional<PutResult> unchanged(
      Source source, OpenedFiles stored, PutOptions options, Transfers transfers)
      throws IOException, InterruptedException {
    Function<String, String> relative =
        path -> path.substring(Math.min(path.length(), stored.getBase().length() + 1));
    Set<String> emptyFolders =
        stored.getEmptyFoldersList().stream().map(relative).collect(Collectors.toSet());
    List<NamedFile> files = stored.getFilesList();
    if (!source.isRepeatable()
        || source.files.size() != files.size()
        || !emptyFolders.equals(Set.copyOf(source.emptyFolders))) {
      return Optional.empty();
    }
    Set<Long> objects = new HashSet<>();
    for (int i = 0; i < files.size(); i++) {
      SourceFile local = source.files.get(i);
      Manifest manifest = files.get(i).getManifest();
      if (!local.name().equals(relative.apply(files.get(i).getPath()))
          || !Objects.equals(
              options.reading(), manifest.hasReading() ? manifest.getReading() : null)
          || !same(local, manifest)) {
        return Optional.empty();
      }
      manifest.getChunksList().forEach(chunk -> objects.add(chunk.getObject().getId()));
    }
    return SoundCopies.of(objects, 1, transfers).equals(objects)
        ? Optional.of(new PutResult(files.size(), source.bytes(), 0, true))
        : Optional.empty();
  }

  private static boolean same(SourceFile local, Manifest stored) throws IOException {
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
    local.requireUnchanged(stored.getSize());
    return true;
  }
}
