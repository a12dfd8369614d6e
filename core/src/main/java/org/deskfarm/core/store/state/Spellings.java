package org.deskfarm.core.store.state;

import java.text.Normalizer;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * An accent may be one character with its letter, or follow it, and the two look alike. So what is
 * to get a name gets the spelling that the tree has for it already. Only the leader asks.
 */
public final class Spellings {
  private Spellings() {}

  /** Whether a path has no other spelling. */
  public static boolean isPlain(String path) {
    return path.chars().allMatch(character -> character < 128);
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
    Stream<String> stored =
        node == null
            ? Stream.of()
            : node.children().tailMap(start).keySet().stream()
                .takeWhile(other -> other.startsWith(start));
    Stream<String> reserved =
        names
            .reservations
            .below(folder)
            .map(each -> Paths.names(each.getPath()).get(Paths.names(folder).size()));
    return Stream.concat(stored, reserved)
        .filter(other -> composed(other).equals(wanted))
        .findFirst()
        .orElse(name);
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
