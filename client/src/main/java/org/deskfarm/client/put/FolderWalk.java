package org.deskfarm.client.put;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemLoopException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.apache.commons.io.function.IOBiConsumer;
import org.deskfarm.core.store.state.Days;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.format.text.InputNames;
import org.jspecify.annotations.Nullable;

/** Finds a put's files, and those that links would have it store twice. */
public final class FolderWalk extends SimpleFileVisitor<Path> {
  /**
   * A file or folder as the walk met it.
   *
   * @param real its path without links
   * @param link the last link on the way to it, if any
   * @param claim that of the first link on the way, so that a folder comes before its files
   */
  private record Met(Path path, Path real, @Nullable Path link, Claim claim) {}

  /** Of several paths to one file, the earliest of these kinds is kept. */
  private enum Claim {
    /** It stays when `current` moves on. */
    DATED,
    UNDATED,
    HIDDEN
  }

  /** Holds a folder's picture on macOS. */
  private static final String ICON = "Icon\r";

  /** The store takes no control characters, so it is named as Windows's shares name it. */
  private static final String STORED_ICON = "Icon\uF00D";

  public final List<SourceFile.Rereadable> files = new ArrayList<>();
  public final SortedSet<String> emptyFolders = new TreeSet<>();
  public final SortedSet<Path> skippedLinks = new TreeSet<>();

  /** The links that lead to nothing new, whether they are skipped or faults. */
  public final Set<Path> repeats = new HashSet<>();

  private final Path root;
  private final Links links;
  private final IOBiConsumer<String, IOException> faults;
  private final Deque<Met> above = new ArrayDeque<>();

  /** The files and folders that were reached through a link. */
  private final List<Met> linked = new ArrayList<>();

  /**
   * {@code faults} is given the name of whatever can't be stored. The walk goes on unless it
   * throws.
   */
  public FolderWalk(Path root, Links links, IOBiConsumer<String, IOException> faults)
      throws IOException {
    this.faults = faults;
    this.root = root;
    this.links = links;
    Files.walkFileTree(root, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, this);
    linked.sort(Comparator.comparing(Met::claim).thenComparing(Met::path));
    Path realRoot = root.toRealPath();
    Map<Path, Path> firstPaths = new HashMap<>();
    Set<Path> leftOut = new HashSet<>();
    for (Met met : linked) {
      if (leftOut.contains(met.path.getParent())) {
        leftOut.add(met.path);
        continue;
      }
      Path first =
          firstPaths.getOrDefault(
              met.real,
              met.real.startsWith(realRoot) ? root.resolve(realRoot.relativize(met.real)) : null);
      if (first == null || links == Links.FOLLOW || isOnlyNameOfDay(met, first)) {
        firstPaths.put(met.real, met.path);
        add(met.path, Files.isDirectory(met.path));
      } else {
        skip(met, first);
        leftOut.add(met.path);
      }
    }
    files.sort(Comparator.comparing(SourceFile::name));
  }

  @Override
  public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes)
      throws IOException {
    // By its real path, so that Windows's junctions count as links too.
    above.push(meet(folder, folder.toRealPath(), true));
    return FileVisitResult.CONTINUE;
  }

  @Override
  public FileVisitResult postVisitDirectory(Path folder, @Nullable IOException failure)
      throws IOException {
    above.pop();
    return failure == null ? FileVisitResult.CONTINUE : fault(folder, failure);
  }

  @Override
  public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
    if (attributes.isSymbolicLink() || Platform.isSpecialFile(attributes)) {
      if (attributes.isSymbolicLink() && !above.isEmpty() && pointsAtInput(file)) {
        repeats.add(file);
      }
      String kind = attributes.isSymbolicLink() ? "a broken link" : "a pipe, socket or device";
      return fault(file, new IOException(file + " is " + kind + ", which can't be stored"));
    }
    if (!Files.isReadable(file)) {
      return fault(file, new AccessDeniedException(file.toString()));
    }
    meet(
        file,
        above.isEmpty() || Files.isSymbolicLink(file) ? file.toRealPath() : unlinked(file),
        false);
    return FileVisitResult.CONTINUE;
  }

  @Override
  public FileVisitResult visitFileFailed(Path path, IOException failure) throws IOException {
    if (failure instanceof FileSystemLoopException) {
      repeats.add(path);
    }
    if (!(failure instanceof FileSystemLoopException) || links != Links.SKIP) {
      return fault(path, failure);
    }
    skippedLinks.add(path);
    return FileVisitResult.CONTINUE;
  }

  /** Without a date, a link into a hidden folder may as well lead to a backup of the rest. */
  private boolean isOnlyNameOfDay(Met met, Path first) {
    return isInput(met.path) && !isInput(first) && claimOf(requireNonNull(met.link)) == Claim.DATED;
  }

  private Claim claimOf(Path path) {
    if (!isInput(path)) {
      return Claim.HIDDEN;
    }
    return Days.of(slashed(root.relativize(path))) == Days.UNDATED ? Claim.UNDATED : Claim.DATED;
  }

  private boolean isInput(Path path) {
    return Paths.names(slashed(root.relativize(path))).stream().allMatch(InputNames::isInput);
  }

  /** If so, whatever the link would show has a name of its own in the walk. */
  private boolean pointsAtInput(Path link) throws IOException {
    Path target = above.element().real.resolve(Files.readSymbolicLink(link)).normalize();
    Path realRoot = above.getLast().real;
    return target.startsWith(realRoot) && isInput(root.resolve(realRoot.relativize(target)));
  }

  private FileVisitResult fault(Path path, IOException failure) throws IOException {
    faults.accept(slashed(root.relativize(path)), failure);
    return FileVisitResult.CONTINUE;
  }

  private Met meet(Path path, Path real, boolean folder) throws IOException {
    Path link = above.isEmpty() ? null : real.equals(unlinked(path)) ? above.element().link : path;
    Claim claim =
        link == null
            ? Claim.UNDATED
            : above.element().link == null ? claimOf(path) : above.element().claim;
    var met = new Met(path, real, link, claim);
    if (link == null) {
      add(path, folder);
    } else {
      linked.add(met);
    }
    return met;
  }

  /** The real path that an entry of the present folder has, unless it is a link. */
  private Path unlinked(Path path) {
    return above.element().real.resolve(path.getFileName());
  }

  private void skip(Met met, Path first) throws IOException {
    repeats.add(met.path);
    if (links == Links.REFUSE) {
      fault(
          met.path,
          new IOException(
              "the link %s leads to %s, which this put has already, %s; add --links skip, or --links follow to store both"
                  .formatted(
                      met.link,
                      first,
                      isInput(first)
                          ? "so a job would read it twice"
                          : "under a name that jobs leave out")));
    } else {
      skippedLinks.add(met.path);
    }
  }

  private void add(Path path, boolean folder) throws IOException {
    try {
      String name = storedName(path, root.relativize(path));
      emptyFolders.remove(name.substring(0, Math.max(0, name.lastIndexOf('/'))));
      if (folder) {
        emptyFolders.add(name);
      } else {
        files.add(SourceFile.Regular.of(name, path));
      }
    } catch (IOException e) {
      fault(path, e);
    }
  }

  /** The store's spelling of the last names of a path. */
  static String storedName(Path path, Path relative) throws IOException {
    String name = slashed(relative);
    if (!spells(name, relative)) {
      throw new IOException("the name of " + path + " is not valid UTF-8, or Java's locale isn't");
    }
    return ("/" + name).endsWith("/" + ICON)
        ? name.substring(0, name.length() - ICON.length()) + STORED_ICON
        : name;
  }

  private static String slashed(Path relative) {
    return relative.toString().replace(relative.getFileSystem().getSeparator(), "/");
  }

  private static boolean spells(String name, Path relative) {
    try {
      return relative.equals(relative.getFileSystem().getPath(name));
    } catch (InvalidPathException notInThisLocale) {
      return false;
    }
  }
}
