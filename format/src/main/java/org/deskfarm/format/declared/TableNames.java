package org.deskfarm.format.declared;

import static java.util.stream.Collectors.joining;

import java.util.HexFormat;
import org.deskfarm.format.wire.TableFile;

/**
 * The names in a table's folder. No name is used twice, so a recovery can put the files of any
 * number of versions side by side.
 */
public final class TableNames {
  public static final String HEAD = "_table-";

  /** The hidden last column of a part: the {@code LoadedFile.number} of the row's source. */
  public static final String SOURCE = "_source";

  /** Not stored: the number of a row's part, shifted by {@link #LINE_BITS}, plus its line there. */
  public static final String ROW = "_row";

  public static final int LINE_BITS = 32;

  private static final String PART = "part-";
  private static final String VECTORS = "_dead-";
  private static final String ERASED = "_erased-";
  private static final int DIGITS = 10;

  private TableNames() {}

  /** The latest sorts last. */
  public static String head(long commit) {
    return HEAD + padded(commit, 2 * DIGITS);
  }

  public static String part(int number, long commit) {
    return PART + padded(number, DIGITS) + "-" + commit + ".csv";
  }

  /** Of a part's name or path. */
  public static int numberOfPart(String path) {
    int start = path.lastIndexOf('/') + 1 + PART.length();
    return Integer.parseInt(path, start, start + DIGITS, 10);
  }

  /** A folder. */
  public static String vectors(long commit) {
    return VECTORS + commit;
  }

  /** A folder. */
  public static String erasedKeys(long commit) {
    return ERASED + commit;
  }

  /** Side files have rows, which only a change reads. */
  public static boolean isSideFile(TableFile.KindCase kind) {
    return kind == TableFile.KindCase.VECTORS || kind == TableFile.KindCase.ERASED_KEYS;
  }

  public static boolean isOfSideFiles(String folder) {
    return folder.startsWith(VECTORS) || folder.startsWith(ERASED);
  }

  /** In such a folder. */
  public static String sideFile(int number) {
    return padded(number, DIGITS) + ".csv";
  }

  public static String loads(long commit) {
    return "_loads-" + commit;
  }

  /** Of a table's files of tokens, from 0. */
  public static String tokens(int place, long commit) {
    return "_tokens-" + padded(place, DIGITS) + "-" + commit;
  }

  /**
   * The folders in which syncs stage a table's files start so. They are at the top, where any user
   * may write.
   */
  public static String stagingPrefix(long table) {
    return "/_sync-" + letters(table) + "-";
  }

  public static boolean isStaging(String path) {
    return path.matches("/_sync(-[a-p]{16}){3}");
  }

  /** For a staging folder's name, in which a digit could pass for a date. */
  public static String letters(long bits) {
    return HexFormat.of()
        .toHexDigits(bits)
        .chars()
        .mapToObj(digit -> Character.toString('a' + Character.digit(digit, 16)))
        .collect(joining());
  }

  private static String padded(long number, int width) {
    String digits = Long.toString(number);
    return "0".repeat(Math.max(0, width - digits.length())) + digits;
  }

  /** For the user, of a part that isn't in a whole table. */
  public static String whyOrphaned(String part) {
    return part
        + " is from a table that lacks some of its files, so it may hold rows that were deleted;"
        + " `deskfarm fsck` says what it lacks, and `deskfarm get` gives its bytes";
  }

  /** For the user, of a view that is not named in a statement. */
  public static String whyUnread(String view) {
    return view + " is a view, which only `deskfarm sql` can read, and only by its own name";
  }
}
