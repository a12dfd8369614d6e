package org.deskfarm.core.store.state;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.WorkBudget;
import org.deskfarm.format.wire.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * An accent may be one character with its letter, or follow it, and the two look alike. So what is
 * to get a name gets the spelling that the tree has for it already. Stored names are never changed,
 * since versions and tags depend on them.
 */
public final class Spellings {
  /** Finds names among those of one folder. */
  static final class Lookup {
    private final Set<String> stored;
    private @Nullable Map<String, String> uncomposed;

    Lookup(Set<String> stored) {
      this.stored = stored;
    }

    /** The exact spelling comes first, since a folder from before 0.5.0 may have two. */
    @Nullable String find(String name) {
      if (stored.contains(name)) {
        return name;
      } else if (isPlain(name)) {
        return null;
      }
      String wanted = composed(name);
      return stored.contains(wanted) ? wanted : uncomposed().get(wanted);
    }

    /** Whether a stored name is a second spelling of another. */
    boolean isTwin(String name) {
      String first = isPlain(name) ? null : find(composed(name));
      return first != null && !first.equals(name);
    }

    private Map<String, String> uncomposed() {
      if (uncomposed == null) {
        uncomposed =
            stored.stream()
                .filter(name -> !isPlain(name) && !composed(name).equals(name))
                .collect(Collectors.toMap(Spellings::composed, name -> name, (first, _) -> first));
      }
      return uncomposed;
    }
  }

  private Spellings() {}

  /** Whether a path has no other spelling. */
  public static boolean isPlain(String path) {
    WorkBudget.spend(1 + path.length() / 16);
    for (int at = 0; at < path.length(); at++) {
      if (path.charAt(at) >= 128) {
        return false;
      }
    }
    return true;
  }

  /** A tidy path, with each name as the tree or a job's reservation spells it, if either does. */
  public static String inUse(String path, Namespace names) {
    if (isPlain(path)) {
      return path;
    }
    String spelt = Paths.ROOT;
    for (String name : Paths.names(path)) {
      spelt = Paths.join(spelt, inUse(name, spelt, names));
    }
    return spelt;
  }

  private static String inUse(String name, String folder, Namespace names) {
    Inode node = names.find(folder);
    if (isPlain(name) || (node != null && node.children().containsKey(name))) {
      return name;
    }
    String wanted = composed(name);
    int plain = (int) wanted.chars().takeWhile(character -> character < 128).count();
    String start = wanted.substring(0, plain);
    String stored =
        node == null
            ? null
            : new Lookup(node.children().subMap(start, start + Character.MAX_VALUE).keySet())
                .find(name);
    return stored != null
        ? stored
        : names
            .reservations
            .below(folder)
            .map(each -> Paths.names(each.getPath()).get(Paths.names(folder).size()))
            .filter(other -> composed(other).equals(wanted))
            .findFirst()
            .orElse(name);
  }

  static void requireNoTwins(String folder, Set<String> names) {
    var lookup = new Lookup(names);
    for (String name : names) {
      if (lookup.isTwin(name)) {
        throw twins(Paths.join(folder, name));
      }
    }
  }

  static Refused twins(String path) {
    return new Refused(
        Refusal.Reason.INVALID,
        path + " comes twice, with its accents written in two ways; rename one of them");
  }

  /** A tidy path, with the folders that it and another have yet to make spelt as in that other. */
  public static String like(String other, String path, Predicate<String> exists) {
    for (String folder = other; !exists.test(folder); folder = Paths.parent(folder)) {
      if (within(path, folder)) {
        List<String> names = Paths.names(path);
        return Paths.join(
            folder, String.join("/", names.subList(Paths.names(folder).size(), names.size())));
      }
    }
    return path;
  }

  /** As {@link Paths#within}, however either is spelt. */
  public static boolean within(String path, String folder) {
    return Paths.within(composed(path), composed(folder));
  }

  /**
   * The names that lead to a path in a tree, as the tree spells them. Null if it has nothing there.
   *
   * @param topPath where the tree is or was, which is that path or above it
   */
  static @Nullable List<String> wayIn(Inode top, String topPath, String path) {
    List<String> wanted = Paths.names(path);
    List<String> way = new ArrayList<>();
    Inode node = top;
    for (String name : wanted.subList(Paths.names(topPath).size(), wanted.size())) {
      String stored = new Lookup(node.children().keySet()).find(name);
      if (stored == null) {
        return null;
      }
      way.add(stored);
      node = node.child(stored);
    }
    return way;
  }

  /**
   * A tidy path as the trash spells it, since the tree may have it no longer. The spelling that was
   * typed comes first, and then the latest.
   *
   * @param covers whether an item's path, the first, is one that the second stands for
   */
  public static String inTrash(String path, Trash trash, BiPredicate<String, String> covers) {
    if (isPlain(path)) {
      return path;
    }
    var trashed = trash.within(Paths.ROOT).reversed().stream().map(Trash.Item::path).toList();
    if (trashed.stream().anyMatch(other -> covers.test(other, path))) {
      return path;
    }
    return spelt(path, trashed, covers).findFirst().orElse(path);
  }

  public static String composed(String name) {
    WorkBudget.spend(1 + name.length() / 16);
    return Normalizer.normalize(name, Normalizer.Form.NFC);
  }

  /** The other spellings of a tidy path, under which the trash has anything. */
  public static List<String> othersInTrash(String path, Trash trash) {
    if (isPlain(path)) {
      return List.of();
    }
    return spelt(
            path, trash.within(Paths.ROOT).stream().map(Trash.Item::path).toList(), Paths::within)
        .filter(other -> !other.equals(path))
        .distinct()
        .toList();
  }

  private static Stream<String> spelt(
      String path, List<String> trashed, BiPredicate<String, String> covers) {
    String wanted = composed(path);
    return trashed.stream()
        .filter(other -> covers.test(composed(other), wanted))
        .map(other -> Paths.names(other).subList(0, Paths.names(path).size()))
        .map(names -> Paths.ROOT + String.join("/", names));
  }
}
