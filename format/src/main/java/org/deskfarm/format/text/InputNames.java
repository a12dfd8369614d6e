package org.deskfarm.format.text;

import java.util.regex.Pattern;

/**
 * Which of the names in a folder of input are read. A file or folder that the user names outright
 * is read whatever it is called.
 */
public final class InputNames {
  /** What systems, office programs and other engines leave beside data. */
  private static final Pattern LITTER =
      Pattern.compile(
          """
          _SUCCESS | _temporary | _logs | _(common_|spark_)?metadata | _(started|committed)_\\d+
          | \\..*\\.crc | \\.git(keep|ignore|attributes)? | \\.ipynb_checkpoints | \\.Rhistory
          | (eh)?thumbs\\.db | desktop\\.ini | \\$RECYCLE\\.BIN | System\\ Volume\\ Information
          | .*[:\\uF03A](Zone\\.Identifier|SmartScreen|encryptable)([:\\uF03A]\\$DATA)?
          | \\.DS_Store | \\._.* | __MACOSX | \\.localized | \\.Trashes | \\.fseventsd
          | \\.Spotlight-V100 | \\.TemporaryItems | Icon[\\r\\uF00D]
          | ~\\$.* | ~.*\\.tmp | \\.~lock\\..* | .*\\.(laccdb|ldb)
          """,
          Pattern.COMMENTS | Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  /** Shortcuts, Office's backups and unfinished downloads: each stands for data that isn't read. */
  private static final Pattern STAND_IN = Pattern.compile("(?is).*\\.(lnk|xlk|wbk|crdownload)");

  /** What a job does with a name. */
  public enum Kind {
    INPUT,
    /** Left out. It may hold data, so the user is told. */
    HIDDEN,
    /** Left out, and never data. */
    LITTER
  }

  private InputNames() {}

  /** Names that start with a dot or an underscore are hidden, as in Hadoop. */
  public static Kind kindOf(String name) {
    if (LITTER.matcher(name).matches()) {
      return Kind.LITTER;
    }
    boolean hidden = name.startsWith("_") || name.startsWith(".");
    return hidden || STAND_IN.matcher(name).matches() ? Kind.HIDDEN : Kind.INPUT;
  }

  public static boolean isInput(String name) {
    return kindOf(name) == Kind.INPUT;
  }
}
