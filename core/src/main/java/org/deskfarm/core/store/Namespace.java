package org.deskfarm.core.store;

import static org.deskfarm.format.wire.Refusal.Reason.EXISTS;
import static org.deskfarm.format.wire.Refusal.Reason.FORBIDDEN;
import static org.deskfarm.format.wire.Refusal.Reason.INVALID;
import static org.deskfarm.format.wire.Refusal.Reason.NOT_FOUND;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.ListFiles;
import org.deskfarm.format.wire.Listing;
import org.deskfarm.format.wire.Move;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Restore;
import org.deskfarm.format.wire.StoreFact;
import org.jspecify.annotations.Nullable;

/** The tree of names, who may change it, and the names that running jobs have reserved. */
final class Namespace {
  private final StoreClock clock;
  private final Trash trash;
  private final TreeSet<String> reserved = new TreeSet<>();
  private Node root = Node.folder(Node.SHARED, 0);

  Namespace(StoreClock clock, Trash trash) {
    this.clock = clock;
    this.trash = trash;
  }

  /** What is at a tidy path. */
  Node get(String path) {
    Node node = find(path);
    if (node == null) {
      throw new Refused(NOT_FOUND, path + " does not exist");
    }
    return node;
  }

  Listing list(ListFiles request) {
    String path = Paths.tidy(request.getPath());
    if (request.getTrash()) {
      return trash.list(path);
    }
    Node node = get(path);
    var listing = Listing.newBuilder();
    if (!node.isFolder()) {
      listing.addEntries(node.toEntry(path));
    }
    node.children()
        .forEach((name, child) -> listing.addEntries(child.toEntry(Paths.join(path, name))));
    return listing.build();
  }

  OpenedFiles open(String typed) {
    String path = Paths.tidy(typed);
    Node top = get(path);
    var files = new TreeMap<String, Node>();
    var opened = OpenedFiles.newBuilder().setFolder(top.isFolder());
    top.walk(
        path,
        (at, node) -> {
          if (!node.isFolder()) {
            files.put(at, node);
          } else if (node.children().isEmpty()) {
            opened.addEmptyFolders(at);
          }
        });
    return opened.addAllFiles(named(files)).build();
  }

  List<NamedFile> inputFiles(List<String> paths) {
    var files = new TreeMap<String, Node>();
    for (String typed : paths) {
      String path = Paths.tidy(typed);
      get(path)
          .walk(
              path,
              name -> !Paths.isHidden(name),
              (at, node) -> {
                if (!node.isFolder()) {
                  files.put(at, node);
                }
              });
    }
    return named(files);
  }

  /** Refuses unless this user could give this name to something now. */
  void checkVacant(String path, Identity user) {
    if (find(path) != null) {
      throw new Refused(EXISTS, path + " exists already");
    }
    checkUsable(path, user);
  }

  /** Gives a name that was checked, or reserved, to a node. */
  void attach(String path, Node node) {
    root.attach(Paths.names(path), node, Node.SHARED, clock.date);
  }

  void move(Move move, Identity user) {
    String from = Paths.tidy(move.getFrom());
    String to = Paths.tidy(move.getTo());
    Node node = removable(from, user);
    if (node.isFolder() && to.startsWith(Paths.prefix(from))) {
      throw new Refused(INVALID, from + " can't be moved into itself");
    }
    checkFits(to, node, user);
    attach(to, root.detach(Paths.names(from)));
  }

  void remove(Remove remove, Identity user) {
    String path = Paths.tidy(remove.getPath());
    Node node = removable(path, user);
    if (!node.children().isEmpty() && !remove.getRecursive()) {
      throw new Refused(INVALID, path + " is a folder that isn't empty; use -r to remove it");
    }
    root.detach(Paths.names(path));
    if (remove.getPurge()) {
      trash.destroy(node);
    } else {
      trash.add(path, node, false);
    }
  }

  void restore(Restore restore, Identity user) {
    String path = Paths.tidy(restore.getPath());
    String to = restore.getTo().isEmpty() ? path : Paths.tidy(restore.getTo());
    var versions = trashedBy(user, path).stream().filter(item -> item.path().equals(path)).toList();
    if (versions.isEmpty()) {
      throw new Refused(NOT_FOUND, "the trash holds nothing of yours from " + path);
    }
    Trash.Item item = versions.getLast();
    checkFits(to, item.node(), user);
    trash.take(item);
    attach(to, item.node());
  }

  void emptyTrash(String typed, Identity user) {
    trashedBy(user, Paths.tidy(typed)).forEach(trash::purge);
  }

  String reserve(String typed, Identity user, boolean replace) {
    String path = Paths.tidy(typed);
    if (replace && find(path) != null) {
      removable(path, user);
      checkUsable(path, user);
    } else {
      checkVacant(path, user);
    }
    reserved.add(path);
    return path;
  }

  void unreserve(String path) {
    reserved.remove(path);
  }

  void publish(String path, Node node) {
    reserved.remove(path);
    if (find(path) != null) {
      trash.add(path, root.detach(Paths.names(path)), true);
    }
    attach(path, node);
  }

  void save(Snapshot.Writer out) {
    root.save("", out);
    reserved.forEach(path -> out.add(StoreFact.newBuilder().setReserved(path)));
    trash.save(out);
  }

  void load(Snapshot.Reader in) {
    root = Node.load(in);
    while (in.at(StoreFact.KindCase.RESERVED)) {
      reserved.add(in.next().getReserved());
    }
    trash.load(in);
  }

  private @Nullable Node find(String path) {
    return root.find(Paths.names(path));
  }

  /** Checks all that could stand in a name's way, except for what is at the name itself. */
  private void checkUsable(String path, Identity user) {
    if (Paths.within(path, CodeShelf.FOLDER)) {
      throw new Refused(INVALID, CodeShelf.FOLDER + " is kept for job code");
    }
    String below = reserved.ceiling(Paths.prefix(path));
    if (below != null && Paths.within(below, path)) {
      throw taken(below);
    }
    for (String at = path; !at.equals(Paths.ROOT); at = Paths.parent(at)) {
      if (reserved.contains(at)) {
        throw taken(at);
      }
      Node parent = find(Paths.parent(at));
      if (parent != null && !parent.isFolder()) {
        throw new Refused(INVALID, Paths.parent(at) + " is a file, not a folder");
      }
      if (parent != null && !parent.changeableBy(user)) {
        throw foreign(Paths.parent(at));
      }
    }
  }

  private void checkFits(String path, Node node, Identity user) {
    checkVacant(path, user);
    node.walk(path, (at, _) -> Paths.tidy(at));
  }

  private Node removable(String path, Identity user) {
    if (path.equals(Paths.ROOT)) {
      throw new Refused(INVALID, "the top of the store can't be moved, replaced or removed");
    }
    Node node = get(path);
    String foreign = node.foreign(path, user);
    if (foreign != null) {
      throw foreign(foreign);
    }
    return node;
  }

  private List<Trash.Item> trashedBy(Identity user, String path) {
    return trash.within(path).stream()
        .filter(item -> item.node().foreign(item.path(), user) == null)
        .toList();
  }

  private Refused foreign(String path) {
    return new Refused(FORBIDDEN, path + " belongs to " + get(path).owner);
  }

  private static Refused taken(String path) {
    return new Refused(EXISTS, path + " is reserved for the output of a running job");
  }

  private static List<NamedFile> named(Map<String, Node> files) {
    return files.entrySet().stream()
        .map(
            file ->
                NamedFile.newBuilder()
                    .setPath(file.getKey())
                    .setManifest(file.getValue().manifest())
                    .build())
        .toList();
  }
}
