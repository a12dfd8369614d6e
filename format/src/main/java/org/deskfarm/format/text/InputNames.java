package org.deskfarm.format.text;

import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Which of the names in a folder of input are read. A file or folder that the user names outright
 * is read whatever it is called.
 */
public final class InputNames {
  // What systems, office programs and other engines leave beside data. The leader classes a million
  // names in one step, so an ordinary name must reach no regular expression.
  private static final Set<String> LITTER_NAMES =
      Set.of(
          "thumbs.db",
          "ehthumbs.db",
          "desktop.ini",
          "$recycle.bin",
          "system volume information",
          "icon\r",
          "icon\uF00D");

  private static final Set<String> LITTER_EXTENSIONS = Set.of(".laccdb", ".ldb");

  /** Each starts with one of {@link #MARKS}. */
  private static final Pattern MARKED_LITTER =
      Pattern.compile(
          """
          _SUCCESS | _temporary | _logs | _(common_)?metadata | _(started|committed)_\\d+
          | \\..*\\.crc | \\.git(keep|ignore|attributes)? | \\.ipynb_checkpoints | \\.Rhistory
          | \\.DS_Store | \\._.* | __MACOSX | \\.localized | \\.Trashes | \\.fseventsd
          | \\.Spotlight-V100 | \\.TemporaryItems
          | ~\\$.* | ~.*\\.tmp | \\.~lock\\..*
          """,
          Pattern.COMMENTS | Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  private static final String MARKS = "_.~";

  /** An NTFS stream, as another file system shows it. */
  private static final Pattern STREAM =
      Pattern.compile(
          "(?is).*[:\\uF03A](Zone\\.Identifier|SmartScreen|encryptable)([:\\uF03A]\\$DATA)?");

  /** Shortcuts, Office's backups and unfinished downloads: each stands for data that isn't read. */
  private static final Set<String> STAND_IN_EXTENSIONS =
      Set.of(
          ".lnk",
          ".xlk",
          ".wbk",
          ".crdownload",
          ".opdownload",
          ".filepart",
          ".partial",
          "._copying_");

  /**
   * Browsers and editors add these to a file's own ending. After a bare number, as Dask has them,
   * they are data.
   */
  private static final Set<String> ADDED_EXTENSIONS =
      Set.of(".part", ".download", ".orig", ".save");

  private static final Pattern TWO_EXTENSIONS =
      Pattern.compile("(?s).*\\.(?!\\d+\\.)[^.]+\\.[^.]+");

  /** The AWS CLI's ending for a download. Without a letter, it may as well be a date. */
  private static final Pattern RANDOM_EXTENSION = Pattern.compile("\\.(?=\\d*[a-f])[\\da-f]{8}");

  private static final int RANDOM_EXTENSION_LENGTH = 9;

  /** Where Synology, QNAP, NetApp, Windows and Linux servers keep deleted files and old copies. */
  private static final Set<String> SERVERS_FOLDERS =
      Set.of(
          "#recycle",
          "#snapshot",
          "@eadir",
          "@recycle",
          "@recently-snapshot",
          "~snapshot",
          "dfsrprivate",
          "lost+found");

  /**
   * Delta's, Hudi's and a Spark stream's. Such a table's folder also holds rows that have been
   * replaced, or were never committed.
   */
  public static final List<String> TABLE_LOGS = List.of("_delta_log", ".hoodie", "_spark_metadata");

  /** Iceberg's log has no hidden name, and is told by the files in it. */
  public static final String ICEBERG_FOLDER = "metadata";

  private static final Pattern ICEBERG_LOG =
      Pattern.compile(
          "(?s)(.*/|)metadata/(v\\d+|\\d+-[\\da-f-]+)(\\.gz)?\\.metadata\\.json(\\.gz)?");

  /** What a job does with a name. */
  public enum Kind {
    INPUT,
    /** Left out. It may hold data, so the user is told. */
    HIDDEN,
    /** Left out, and never data. */
    LITTER
  }

  private InputNames() {}

  /**
   * Names that start with a dot or an underscore are hidden, as in Hadoop, and so are editors'
   * backups.
   */
  public static Kind kindOf(String name) {
    String lower = name.toLowerCase(Locale.ROOT);
    String extension = lower.substring(Math.max(0, lower.lastIndexOf('.')));
    boolean marked = !name.isEmpty() && MARKS.indexOf(name.charAt(0)) >= 0;
    boolean colon = name.indexOf(':') >= 0 || name.indexOf('\uF03A') >= 0;
    if (LITTER_NAMES.contains(lower)
        || LITTER_EXTENSIONS.contains(extension)
        || (marked && MARKED_LITTER.matcher(name).matches())
        || (colon && STREAM.matcher(name).matches())) {
      return Kind.LITTER;
    }
    boolean hidden =
        name.startsWith("_")
            || name.startsWith(".")
            || name.endsWith("~")
            // A partition's value may end in anything.
            || (extension.equals(".bak") && name.indexOf('=') < 0)
            || (name.startsWith("#") && name.endsWith("#"))
            || SERVERS_FOLDERS.contains(lower)
            || (isAdded(extension) && TWO_EXTENSIONS.matcher(name).matches());
    return hidden || STAND_IN_EXTENSIONS.contains(extension) ? Kind.HIDDEN : Kind.INPUT;
  }

  /** Whether nobody has put it there as data: it is litter, or a file server's own folder. */
  public static boolean isStray(String name) {
    return kindOf(name) == Kind.LITTER || SERVERS_FOLDERS.contains(name.toLowerCase(Locale.ROOT));
  }

  private static boolean isAdded(String extension) {
    return ADDED_EXTENSIONS.contains(extension)
        || (extension.length() == RANDOM_EXTENSION_LENGTH
            && RANDOM_EXTENSION.matcher(extension).matches());
  }

  /**
   * Why the files beside these hidden paths and {@link CommitMarkers} can't simply be read, if
   * there is a reason.
   */
  public static @Nullable String objectionToLeavingOut(Collection<String> hidden) {
    return hidden.stream()
        .filter(
            path ->
                isOfIceberg(path)
                    || TABLE_LOGS.stream().anyMatch(log -> (path + "/").contains("/" + log + "/")))
        .findFirst()
        .map(
            log ->
                log
                    + " says which of a table's files are current, and deskfarm can't follow it;"
                    + " export the table, or name each file to read, with no wildcard")
        .or(() -> CommitMarkers.objection(hidden))
        .orElse(null);
  }

  /** Whether it is a version of an Iceberg table, which is the folder two above it. */
  public static boolean isOfIceberg(String path) {
    return path.contains(".metadata.json") && ICEBERG_LOG.matcher(path).matches();
  }

  public static boolean isInput(String name) {
    return kindOf(name) == Kind.INPUT;
  }
}
