package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.CHANGED;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.ListedDay;

/** Which files of a synced folder are one day's. A client and the seats must agree on this. */
public final class Days {
  /** The day of all files whose paths have no date. */
  public static final int UNDATED = 0;

  /** One day that has every file of the folder. */
  public static final int ALL = 1;

  private static final int SHORTEST_DATE = 8;

  private static final Pattern DATE =
      Pattern.compile(
          """
          (?<!\\d) ((?:19|20)\\d\\d)
          (?: [-_./]? (0[1-9]|1[0-2]) [-_./]? (0[1-9]|[12]\\d|3[01])
            | /month= 0? (\\d\\d?) /day= 0? (\\d\\d?) )
          (?!\\d)
          """,
          Pattern.COMMENTS);

  /** By day: what is left of its digest once the files that have been found are taken off. */
  private final Map<Integer, Long> differences = new TreeMap<>();

  private final Set<Inode> unlisted;

  private Days(List<ListedDay> listed, Set<Inode> unlisted) {
    this.unlisted = unlisted;
    listed.forEach(day -> differences.put(day.getDay(), day.getDigest()));
  }

  /** A path's first date, such as 20260501, or {@link #UNDATED}. */
  public static int of(String path) {
    // A commit asks this of every stored name, and the pattern's own search is far slower.
    for (int at = 0; at + SHORTEST_DATE <= path.length(); at++) {
      int century = 10 * (path.charAt(at) - '0') + path.charAt(at + 1) - '0';
      if (century == 19 || century == 20) {
        Matcher date = DATE.matcher(path).useTransparentBounds(true).region(at, path.length());
        if (date.lookingAt()) {
          int month = date.group(2) != null ? 2 : 4;
          return 10_000 * number(date, 1) + 100 * number(date, month) + number(date, month + 1);
        }
      }
    }
    return UNDATED;
  }

  /** A day's digest is the sum of those of its files, whose names are relative to the folder. */
  public static long digest(String name, long start) {
    return Inode.hashed(start, name);
  }

  /** Refuses unless each of these days has just the files that the sync found there. */
  static void requireAsListed(
      List<ListedDay> listed, String folder, Namespace names, Set<Inode> unlisted) {
    var days = new Days(listed, unlisted);
    Inode top = names.find(folder);
    if (top != null && !listed.isEmpty()) {
      days.subtract(Paths.prefix(folder), "", top);
    }
    days.differences.forEach(
        (day, difference) -> {
          if (difference != 0) {
            throw new Refused(
                CHANGED,
                "%s%s was changed in the store meanwhile; sync again"
                    .formatted(day > ALL ? "the day " + day + " of " : "", folder));
          }
        });
  }

  private void subtract(String top, String prefix, Inode folder) {
    boolean all = differences.containsKey(ALL);
    folder
        .children()
        .forEach(
            (last, node) -> {
              String name = prefix + last;
              int day = all ? ALL : of(top + name);
              if (TableFolder.is(node)) {
                // A sync neither lists nor changes what a table has.
                return;
              }
              if (node.isFolder() && (day == UNDATED || differences.containsKey(day))) {
                subtract(top, name + "/", node);
              } else if (!node.isFolder() && !node.isKeptState() && !unlisted.contains(node)) {
                differences.computeIfPresent(
                    day, (_, left) -> left - digest(name, node.packed().start()));
              }
            });
  }

  private static int number(Matcher date, int group) {
    return Integer.parseInt(date.group(group));
  }
}
