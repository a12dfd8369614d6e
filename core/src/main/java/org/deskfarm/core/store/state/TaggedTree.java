package org.deskfarm.core.store.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.wire.TaggedFile;
import org.deskfarm.format.wire.TaggedFolder;

/** The folders that some tags tell of, and so where their files are. */
public final class TaggedTree {
  /** The parent of what is at the top of the store. */
  public static final long TOP = 0;

  /** The parent of what was removed, whose name is then its whole path. */
  public static final long TRASH = 1;

  private final Map<Long, TaggedFolder> byId = new HashMap<>();

  /** Of two accounts of one folder, the first counts. */
  public void add(List<TaggedFolder> folders) {
    folders.forEach(folder -> byId.putIfAbsent(folder.getId(), folder));
  }

  /** From the top down. Tags of different histories may put two folders into each other. */
  public List<TaggedFolder> above(TaggedFile file) {
    List<TaggedFolder> above = new ArrayList<>();
    TaggedFolder folder = byId.get(file.getParent());
    while (folder != null && !above.contains(folder)) {
      above.add(folder);
      folder = byId.get(folder.getParent());
    }
    return above.reversed();
  }

  public String pathOf(TaggedFile file) {
    return pathOf(above(file), file.getName());
  }

  /** Of a name in the last of these folders, or of that folder if the name is empty. */
  public static String pathOf(List<TaggedFolder> folders, String name) {
    var path = new StringBuilder();
    folders.forEach(folder -> path.append('/').append(folder.getName()));
    return Paths.ROOT + String.join("/", Paths.names(path + "/" + name));
  }

  boolean isRemoved(TaggedFile file) {
    List<TaggedFolder> above = above(file);
    return (above.isEmpty() ? file.getParent() : above.getFirst().getParent()) == TRASH;
  }
}
