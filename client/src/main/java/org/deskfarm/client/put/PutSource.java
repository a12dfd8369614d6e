package org.deskfarm.client.put;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.core.store.state.PutNames;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.format.Digests;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/** What a put will send: a file, all that is under a folder, or a stream. */
public final class PutSource {
  final List<SourceFile> files;
  final List<String> emptyFolders;

  private final List<Path> skippedLinks;

  final @Nullable Merging merging;

  private PutSource(
      List<SourceFile> files,
      List<String> emptyFolders,
      List<Path> skippedLinks,
      @Nullable Merging merging) {
    this.merging = merging;
    this.files = files;
    this.emptyFolders = emptyFolders;
    this.skippedLinks = skippedLinks;
  }

  public static PutSource of(InputStream stream) {
    return new PutSource(List.of(new SourceFile.Piped(stream)), List.of(), List.of(), null);
  }

  public static PutSource merging(List<? extends SourceFile> files, Merging merging) {
    return new PutSource(List.copyOf(files), List.of(), List.of(), merging);
  }

  public static PutSource of(Path path) throws IOException {
    return of(path, Links.REFUSE);
  }

  /** Follows symbolic links. Whatever can't be stored is refused now, before a byte is sent. */
  public static PutSource of(Path path, Links links) throws IOException {
    if (Platform.isSpecialFile(Files.readAttributes(path, BasicFileAttributes.class))) {
      return of(Files.newInputStream(path));
    }
    var walk =
        new FolderWalk(
            path,
            links,
            (_, fault) -> {
              throw fault;
            });
    return new PutSource(
        List.copyOf(walk.files),
        List.copyOf(walk.emptyFolders),
        List.copyOf(walk.skippedLinks),
        null);
  }

  public List<Path> skippedLinks() {
    return skippedLinks;
  }

  /** A stream counts for nothing. */
  public long knownBytes() {
    return files.stream().mapToLong(file -> Math.max(0, file.size())).sum();
  }

  public boolean isFolder() {
    return files.size() != 1 || !files.getFirst().name().isEmpty();
  }

  /**
   * The name that this gets, where a slash at the end of {@code remote} means a folder. A folder is
   * never put into it, as `cp` would if it existed: a repeat would then store its files twice.
   *
   * @throws IllegalArgumentException if the slash leaves that in doubt
   */
  public String nameAt(String remote, boolean replace) throws IOException {
    if (!remote.endsWith("/") || (isFolder() && !replace)) {
      return remote;
    } else if (isFolder()) {
      throw new IllegalArgumentException(
          "--replace would swap out all of "
              + remote
              + "; leave off the slash if you mean that, or add the new folder's name");
    } else if (files.getFirst() instanceof SourceFile.Regular file) {
      return remote + FolderWalk.storedName(file.path(), file.path().getFileName());
    }
    throw new IllegalArgumentException(remote + " is a folder, and a stream needs a name in it");
  }

  /** Whether it can be read a second time, as resuming needs. */
  public boolean isRepeatable() {
    return files.stream().allMatch(SourceFile.Rereadable.class::isInstance);
  }

  /** Refuses now what the coordinator would refuse at commit, after all was sent. */
  void requireStorableAt(String path) {
    if (files.size() + emptyFolders.size() > Paths.FILES_PER_PUT) {
      throw new Refused(
          Refusal.Reason.INVALID, "one put takes at most " + Paths.FILES_PER_PUT + " files");
    }
    files.forEach(file -> Paths.tidy(path + "/" + file.name()));
    emptyFolders.forEach(folder -> Paths.tidy(path + "/" + folder));
  }

  /** A request that says about how much the put will add to the catalogue. */
  BeginPut.Builder expectation(PutOptions options) {
    int chunkSize = options.chunkSize();
    var names = new PutNames();
    for (SourceFile file : files) {
      TextOptions reading = options.readings().of(file.name());
      names.add(file.name(), reading == null ? 0 : reading.getSerializedSize());
    }
    emptyFolders.forEach(folder -> names.add(folder, 0));
    return names
        .expectation()
        .setBytes(bytes())
        .setChunks(files.stream().mapToLong(file -> Math.ceilDiv(file.size(), chunkSize)).sum());
  }

  /**
   * Of a merge: each file has the position that its chunks arrived under, and an empty stream has
   * that of each file that has since changed or gone.
   *
   * @param positions by {@link #markOf}
   */
  PutSource resuming(Map<Long, Integer> positions) {
    if (merging == null) {
      return this;
    }
    var gap = new SourceFile.Piped(new ByteArrayInputStream(new byte[0]));
    var taken = new BitSet();
    positions.values().forEach(taken::set);
    List<SourceFile> placed = new ArrayList<>(Collections.nCopies(taken.length(), gap));
    int free = -1;
    for (SourceFile file : files) {
      Integer position = positions.isEmpty() ? null : positions.get(markOf(file));
      if (position == null) {
        free = taken.nextClearBit(free + 1);
        position = free;
      }
      if (position < placed.size()) {
        placed.set(position, file);
      } else {
        placed.add(file);
      }
    }
    return merging(placed, merging);
  }

  /** For {@code PutChunk.source}. */
  long markOf(SourceFile file) {
    return merging != null && file instanceof SourceFile.Rereadable any
        ? Digests.of(file.name() + "\0" + any.version())
        : 0;
  }

  long bytes() {
    return files.stream().mapToLong(SourceFile::size).sum();
  }

  /** Equal for two puts only if they would cut the same chunks. */
  ByteString fingerprint(int chunkSize) {
    MessageDigest digest = Digests.sha256();
    digest.update(Integer.toString(chunkSize).getBytes(UTF_8));
    if (merging != null) {
      return ByteString.copyFrom(digest.digest(merging.identity().getBytes(UTF_8)));
    }
    for (SourceFile file : files) {
      digest.update(("\0" + file.name() + "\0" + file.stamp()).getBytes(UTF_8));
    }
    return ByteString.copyFrom(digest.digest());
  }
}
