package org.deskfarm.core.store.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.deskfarm.format.wire.Refusal.Reason.INVALID;

import java.util.Arrays;
import java.util.List;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.WorkBudget;

/** The rules for names. A tidy path is "/", or names that each follow one "/". */
public final class Paths {
  public static final String ROOT = "/";

  /** The folder of an output that has the files that its tasks kept. */
  public static final String KEPT_FILES = "_files";

  static final int NAME_BYTES = 255;
  static final int PATH_BYTES = 4096;
  static final int DEPTH = 64;

  /** The most files that one put may name. */
  public static final int FILES_PER_PUT = 1_000_000;

  private static final int SHOWN_CHARACTERS = 120;

  /** The catalogue holds only names, so a list of longer paths could take many times its size. */
  private static final int USUAL_CHARACTERS = 260;

  private Paths() {}

  /** Checks a path as a user typed it. Slashes at either end, or doubled, make no difference. */
  public static String tidy(String path) {
    return tidy(path, false);
  }

  /** The same for what may be a pattern, whose braces may hold many names. */
  public static String tidyPattern(String typed) {
    return tidy(typed, true);
  }

  private static String tidy(String path, boolean mayBePattern) {
    WorkBudget.spend(path.length() / 4);
    if (path.codePoints().anyMatch(Character::isISOControl)) {
      throw invalid(path, "a name can't hold a line break or another control character");
    }
    // On its way to the leader, half of a character would become a question mark.
    if (path.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE)) {
      throw invalid(path, "a name must be valid Unicode");
    }
    List<String> names = names(path);
    String tidy = ROOT + String.join("/", names);
    if (tidy.getBytes(UTF_8).length > PATH_BYTES) {
      throw invalid(path, "a path can't be longer than " + PATH_BYTES + " bytes");
    }
    if (names.size() > DEPTH) {
      throw invalid(path, "a path can't be more than " + DEPTH + " names deep");
    }
    for (String name : names) {
      if (name.equals(".") || name.equals("..")) {
        throw invalid(path, "\".\" and \"..\" aren't names; paths start from the top of the store");
      }
      if (name.getBytes(UTF_8).length > NAME_BYTES
          && !(mayBePattern && NamePattern.isPattern(name))) {
        throw invalid(path, "a name can't be longer than " + NAME_BYTES + " bytes");
      }
    }
    return tidy;
  }

  /** Refuses a tree that would be past the limits of a path if it had this one. */
  static void checkRoomFor(String path, Inode tree) {
    String tidy = tidy(path);
    checkRoomFor(tidy, tree, tidy.getBytes(UTF_8).length, names(tidy).size());
  }

  private static void checkRoomFor(String path, Inode tree, int bytes, int depth) {
    if (bytes > PATH_BYTES || depth > DEPTH) {
      var _ = tidy(path);
    }
    tree.children()
        .forEach(
            (name, child) ->
                checkRoomFor(
                    join(path, name), child, bytes + 1 + name.getBytes(UTF_8).length, depth + 1));
  }

  public static List<String> names(String path) {
    WorkBudget.spend(8 + path.length() / 16);
    if (!path.isEmpty() && path.indexOf('/') < 0) {
      return List.of(path);
    }
    return Arrays.stream(path.split("/")).filter(name -> !name.isEmpty()).toList();
  }

  /** The path of {@code relative} under {@code folder}, which is itself if that is empty. */
  public static String join(String folder, String relative) {
    WorkBudget.spend(4);
    WorkBudget.make(Math.max(0, folder.length() + relative.length() - USUAL_CHARACTERS));
    return relative.isEmpty() ? folder : prefix(folder) + relative;
  }

  /** What every path below this one starts with. */
  static String prefix(String folder) {
    return folder.equals(ROOT) ? ROOT : folder + "/";
  }

  public static String parent(String path) {
    return path.substring(0, Math.max(1, path.lastIndexOf('/')));
  }

  /** The last name of a path. */
  public static String name(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  /** Whether {@code path} is {@code folder} or below it. */
  public static boolean within(String path, String folder) {
    return path.equals(folder) || path.startsWith(prefix(folder));
  }

  private static Refused invalid(String path, String rule) {
    String shown =
        path.length() > SHOWN_CHARACTERS ? path.substring(0, SHOWN_CHARACTERS) + "..." : path;
    return new Refused(INVALID, shown.replaceAll("\\p{Cc}", "?") + ": " + rule);
  }
}
