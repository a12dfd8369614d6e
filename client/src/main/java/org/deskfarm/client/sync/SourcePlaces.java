package org.deskfarm.client.sync;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.deskfarm.core.store.state.Spellings;
import org.deskfarm.engine.process.MountPoints;
import org.deskfarm.format.Digests;
import org.deskfarm.format.wire.StampedFile;
import org.jspecify.annotations.Nullable;

/**
 * Where a source's files lie: in which very folder, and below which mount point. A stored file
 * keeps that as {@code StampedFile.place}, with a digest of each in one half, or 0 if it is
 * unknown. A mount point goes by its last name and by how far above the file it is, which a
 * restart, another PC and another top of the sync all leave as they are.
 */
final class SourcePlaces {
  /**
   * @param names of the path without links that a folder has, or would have if it were there
   * @param mountDepth how many of them lead to the nearest mount point, or 0
   * @param identity tells the folder from any other that has had its name
   * @param changed something has come or gone since it was made
   */
  private record Site(List<String> names, int mountDepth, int identity, boolean changed) {
    int mountAt(int depth) {
      return depth == 0 ? 0 : digest(names.get(depth - 1) + "/" + (names.size() - depth));
    }

    Site withAbsent(String child) {
      List<String> longer = new ArrayList<>(names);
      longer.add(Spellings.composed(child));
      return new Site(longer, mountDepth, 0, false);
    }
  }

  private static final Site NOWHERE = new Site(List.of(), 0, 0, false);

  private final @Nullable Path root;
  private final MountPoints mountPoints = new MountPoints();

  /** The source's spelling of each of its folders, by the store's. */
  private final Map<String, String> folders = new HashMap<>(Map.of("", ""));

  private final Map<String, Site> sites = new HashMap<>();
  private final Map<Path, Integer> mountDepths = new HashMap<>();

  SourcePlaces(SourceListing listing, StoredFolder stored) {
    root = listing.root;
    listing.allFolders().forEach(folder -> folders.put(stored.spelling(folder), folder));
  }

  /** All that the source has, with "" for its top, as the store spells them. */
  Set<String> folders() {
    return folders.keySet();
  }

  /** Of a file that the source has. */
  long of(String file) {
    Site site = site(StoredFolder.parentOf(file));
    return (long) site.mountAt(site.mountDepth) << Integer.SIZE
        | Integer.toUnsignedLong(site.identity);
  }

  /** Whether the very folder that a missing file was stored from is here, and has lost it. */
  boolean wasRemoved(StampedFile file) {
    Site site = site(StoredFolder.parentOf(file.getName()));
    return site.changed && site.identity == (int) file.getPlace();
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
        digest(inode + " " + made),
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

  /** Never 0. */
  private static int digest(String text) {
    return (int) Digests.of(text) | 1;
  }
}
