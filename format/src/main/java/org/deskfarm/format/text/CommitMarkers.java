package org.deskfarm.format.text;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Databricks notes the start and the commit of each write in its folder, and leaves the files of
 * writes that failed or were replaced. So all files count only if there was one write, which ended.
 */
public final class CommitMarkers {
  private static final String COMMITTED = "_committed_";
  public static final List<String> PREFIXES = List.of(COMMITTED, "_started_");

  private static final Pattern PATH =
      Pattern.compile("(?s)(.*/|)(" + String.join("|", PREFIXES) + ")(\\d+)");

  private CommitMarkers() {}

  public static boolean isName(String name) {
    return name.startsWith("_") && PATH.matcher(name).matches();
  }

  /** Paths that are no markers are passed over. */
  static Optional<String> objection(Collection<String> paths) {
    List<Matcher> markers = paths.stream().map(PATH::matcher).filter(Matcher::matches).toList();
    Map<String, String> committed = new HashMap<>();
    markers.stream()
        .filter(marker -> marker.group(2).equals(COMMITTED))
        .forEach(marker -> committed.put(marker.group(1), marker.group(3)));
    return markers.stream()
        .filter(marker -> !marker.group(3).equals(committed.get(marker.group(1))))
        .findFirst()
        .map(
            marker ->
                marker.group()
                    + " shows that Databricks wrote its folder more than once, or didn't finish, so"
                    + " some files may not count. Export the table to a new folder, or name each"
                    + " file to read; or, if all count, remove the _started_ and _committed_"
                    + " files");
  }
}
