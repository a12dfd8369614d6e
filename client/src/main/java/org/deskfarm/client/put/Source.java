package org.deskfarm.client.put;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.deskfarm.client.Secrets;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.Paths;
import org.deskfarm.format.wire.Refusal;

/** What a put will send: a file, all that is under a folder, or a stream. */
public final class Source {
  final List<SourceFile> files;
  final List<String> emptyFolders;

  private Source(List<SourceFile> files, List<String> emptyFolders) {
    this.files = files;
    this.emptyFolders = emptyFolders;
  }

  public static Source of(InputStream stream) {
    return new Source(List.of(new SourceFile.Piped(stream)), List.of());
  }

  /** Follows symbolic links. Whatever can't be stored is refused now, before a byte is sent. */
  public static Source of(Path path) throws IOException {
    if (Files.readAttributes(path, BasicFileAttributes.class).isOther()) {
      return of(Files.newInputStream(path));
    }
    var walk = new Walk(path);
    Files.walkFileTree(path, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, walk);
    walk.files.sort(Comparator.comparing(SourceFile::name));
    return new Source(walk.files, List.copyOf(walk.emptyFolders));
  }

  /** Whether it can be read a second time, as resuming needs. */
  public boolean isRepeatable() {
    return files.stream().allMatch(SourceFile.Regular.class::isInstance);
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

  long bytes() {
    return files.stream().mapToLong(SourceFile::size).sum();
  }

  /** Equal for two puts only if they would cut the same chunks. */
  ByteString fingerprint(int chunkSize) {
    MessageDigest digest = Secrets.sha256();
    digest.update(Integer.toString(chunkSize).getBytes(UTF_8));
    for (SourceFile file : files) {
      digest.update(("\0" + file.name() + "\0" + file.stamp()).getBytes(UTF_8));
    }
    return ByteString.copyFrom(digest.digest());
  }

  private static final class Walk extends SimpleFileVisitor<Path> {
    private final Path root;
    final List<SourceFile> files = new ArrayList<>();
    final SortedSet<String> emptyFolders = new TreeSet<>();

    Walk(Path root) {
      this.root = root;
    }

    @Override
    public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes)
        throws IOException {
      emptyFolders.add(enter(folder));
      return FileVisitResult.CONTINUE;
    }

    @Override
    public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
      if (!attributes.isRegularFile()) {
        String kind = attributes.isSymbolicLink() ? "a broken link" : "a pipe, socket or device";
        throw new IOException(file + " is " + kind + ", which can't be stored");
      }
      if (!Files.isReadable(file)) {
        throw new AccessDeniedException(file.toString());
      }
      files.add(SourceFile.Regular.of(enter(file), file));
      return FileVisitResult.CONTINUE;
    }

    /** Returns the name in the store, and notes that the folder above is not empty. */
    private String enter(Path path) throws IOException {
      Path relative = root.relativize(path);
      String name = relative.toString().replace(root.getFileSystem().getSeparator(), "/");
      if (!relative.equals(root.getFileSystem().getPath(name))) {
        throw new IOException("the name of " + path + " is not valid UTF-8");
      }
      emptyFolders.remove(name.substring(0, Math.max(0, name.lastIndexOf('/'))));
      return name;
    }
  }
}
