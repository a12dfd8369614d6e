package org.deskfarm.client.sync;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.deskfarm.core.store.state.Days;
import org.deskfarm.core.store.state.Spellings;
import org.deskfarm.engine.process.MountPoints;
import org.deskfarm.format.Digests;
import org.deskfarm.format.wire.StampedFile;
import org.jspecify.annotations.Nullable;

/**
 * Where a source's files lie: in which very folders, and below which mount point. A stored file
 * keeps that as {@code StampedFile.place}, with a digest of each in one half, or 0 if it is
 * unknown. A mount point goes by its last name and by how far above the file it is, which a
 * restart, another PC and another top of the sync all leave as they are. The folders are the two
 * that outlast the file's day: the nearest that is no day's or month's, and the nearest that is no
 * year's either.
 *
 * <p>A file that is a link to another mount keeps that mount point instead, by its whole path,
 * since a link may be pointed anywhere. Only such a digest is even.
 */
final class SourcePlaces {
  /**
   * @param names of the path without links that a folder has, or would have if it were there
   * @param mountDepth how many of them lead to the nearest mount point, or 0
   * @param identity tells the folder from any other that has had its name
   * @param changed something has come or gone since it was made
   */
  private record Site(List<String> names, int mountDepth, char identity, boolean changed) {
    int mountAt(int depth) {
      return depth == 0 ? 0 : digest(names.get(depth - 1) + "/" + (names.size() - depth));
    }

    int linkedMountAt(int depth) {
      return digest(String.join("/", names.subList(0, depth))) & ~1;
    }

    List<String> mount() {
      return names.subList(0, mountDepth);
    }

    Site withAbsent(String child) {
      List<String> longer = new ArrayList<>(names);
      longer.add(Spellings.composed(child));
      return new Site(longer, mountDepth, UNKNOWN, false);
    }
  }

  private static final char UNKNOWN = 0;
  private static final Site NOWHERE = new Site(List.of(), 0, UNKNOWN, false);

  private final StoredFolder stored;
  private final boolean oneDay;
  private final @Nullable Path root;
  private final MountPoints mountPoints = new MountPoints();

  /** The source's spelling of each of its folders, by the store's. */
  private final Map<String, String> folders = new HashMap<>(Map.of("", ""));

  private final Map<String, Site> sites = new HashMap<>();
  private final Map<String, List<String>> lasting = new HashMap<>();
  private final Map<Path, Integer> mountDepths = new HashMap<>();

  SourcePlaces(SourceListing listing, StoredFolder stored) {
    this.stored = stored;
    root = listing.root;
    listing.allFolders().forEach(folder -> folders.put(stored.spelling(folder), folder));
    int day = stored.dayOf("");
    oneDay = day != Days.UNDATED && day == Days.of("/" + String.join("/", site("").names));
  }

  /** All that the source has, with "" for its top, as the store spells them. */
  Set<String> folders() {
    return folders.keySet();
  }

  /** Whether the source lies in a day's own folder, and is stored as that day. */
  boolean areOneDay() {
    return oneDay;
  }

  /** Of a file that the source has. */
  long of(String file) {
    Site site = site(StoredFolder.parentOf(file));
    List<String> homes = lastingAbove(file);
    Site target = targetOf(file);
    int mount =
        target.mountDepth == 0 || target.mount().equals(site.mount())
            ? site.mountAt(site.mountDepth)
            : target.linkedMountAt(target.mountDepth);
    return (long) mount << Integer.SIZE
        | (long) site(homes.getLast()).identity << Character.SIZE
        | site(homes.getFirst()).identity;
  }

  /** The last folder on the way to a missing file that the source still has. */
  String nearestTo(StampedFile file) {
    return climb(StoredFolder.parentOf(file.getName()), folders::containsKey);
  }

  /**
   * Whether a missing file has gone from the very folder that had it: this one above it, or one
   * within this.
   */
  boolean wasRemoved(StampedFile file, String folder) {
    List<String> homes = lastingAbove(file.getName());
    for (int i = 0; i < homes.size(); i++) {
      char identity = (char) (file.getPlace() >>> (i * Character.SIZE));
      if (homes.get(i).length() >= folder.length()
          && identity != UNKNOWN
          && identity == site(homes.get(i)).identity) {
        return site(nearestTo(file)).changed;
      }
    }
    return false;
  }

  /**
   * For a folder that is no {@linkplain #formerMount former mount point}: whether it is sure to
   * have been none when a file in it was stored.
   */
  boolean ruleOutShare(StampedFile file, String folder) {
    Site site = site(folder);
    return root == null || (file.getPlace() != 0 && site.mountDepth < site.names.size());
  }

  /**
   * If the mount point that a file was stored from is one no longer: the highest folder of the
   * source on the way there. Otherwise null.
   */
  @Nullable String formerMount(StampedFile file) {
    int mount = (int) (file.getPlace() >>> Integer.SIZE);
    if (mount == 0) {
      return null;
    }
    String folder = StoredFolder.parentOf(file.getName());
    if (mount % 2 == 0) {
      Site target = targetOf(file.getName());
      return IntStream.rangeClosed(target.mountDepth + 1, target.names.size())
              .anyMatch(depth -> target.linkedMountAt(depth) == mount)
          ? folder
          : null;
    }
    Site site = site(folder);
    for (int depth = site.names.size(); depth > site.mountDepth; depth--) {
      if (site.mountAt(depth) == mount) {
        return folder;
      }
      if (!folder.isEmpty()
          && site(StoredFolder.parentOf(folder)).names.equals(site.names.subList(0, depth - 1))) {
        folder = StoredFolder.parentOf(folder);
      }
    }
    return null;
  }

  /** Of the folder that a file leads into, if it is a link. */
  private Site targetOf(String file) {
    String folder = folders.get(StoredFolder.parentOf(file));
    if (root == null || folder == null) {
      return NOWHERE;
    }
    try {
      Path link = root.resolve(folder).resolve(file.substring(file.lastIndexOf('/') + 1));
      Path home = Files.isSymbolicLink(link) ? link.toRealPath().getParent() : null;
      return home == null ? NOWHERE : describe(home);
    } catch (IOException | InvalidPathException _) {
      // Then it can't be read either, so it replaces nothing.
      return NOWHERE;
    }
  }

  private List<String> lastingAbove(String file) {
    return lasting.computeIfAbsent(
        StoredFolder.parentOf(file),
        parent ->
            List.of(
                climb(parent, folder -> !NamedDays.of(stored, folder).isAtMostAMonth()),
                climb(parent, folder -> !NamedDays.of(stored, folder).isNamed())));
  }

  private static String climb(String from, Predicate<String> until) {
    String folder = from;
    while (!folder.isEmpty() && !until.test(folder)) {
      folder = StoredFolder.parentOf(folder);
    }
    return folder;
  }

  private Site site(String folder) {
    Site site = sites.get(folder);
    if (site == null) {
      site = look(folder);
      sites.put(folder, site);
    }
    return site;
  }

  private Site look(String folder) {
    String spelt = folders.get(folder);
    if (root != null && spelt != null) {
      try {
        return describe(root.resolve(spelt).toRealPath());
      } catch (IOException _) {
        // It has gone since it was listed.
      }
    }
    return root == null || folder.isEmpty()
        ? NOWHERE
        : site(StoredFolder.parentOf(folder))
            .withAbsent(folder.substring(folder.lastIndexOf('/') + 1));
  }

  private Site describe(Path real) throws IOException {
    List<String> names = new ArrayList<>();
    real.forEach(name -> names.add(Spellings.composed(name.toString())));
    BasicFileAttributes attributes = Files.readAttributes(real, BasicFileAttributes.class);
    // Inodes are used again. Where no time of creation is kept, the JDK gives that of the last
    // change, so such a folder never counts as changed.
    FileTime made = attributes.creationTime();
    Object inode =
        real.getFileSystem().supportedFileAttributeViews().contains("unix")
            ? Files.getAttribute(real, "unix:ino")
            : "";
    return new Site(
        names,
        mountDepth(real),
        (char) digest(inode + " " + made),
        made.toMillis() > 0 && made.compareTo(attributes.lastModifiedTime()) < 0);
  }

  private int mountDepth(Path real) throws IOException {
    Integer depth = mountDepths.get(real);
    if (depth == null) {
      Path parent = real.getParent();
      depth = parent == null ? 0 : mountPoints.has(real) ? real.getNameCount() : mountDepth(parent);
      mountDepths.put(real, depth);
    }
    return depth;
  }

  /** Always odd, so never 0. */
  private static int digest(String text) {
    return (int) Digests.of(text) | 1;
  }
}
