package org.deskfarm.client;

import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.Paths;
import org.deskfarm.format.wire.Refusal;

/** Expands Hadoop's patterns, one name of a path at a time: *, ?, [a-c], [^a-c] and {a,b}. */
public final class Glob {
  private static final Pattern SPECIAL = Pattern.compile("[*?\\[{]");

  /** A tree of names. */
  public interface Tree {
    /** The names in a folder; none if the path is a file's, or nobody's. */
    List<String> namesIn(String path) throws IOException, InterruptedException;
  }

  private Glob() {}

  /** A pattern that matches nothing stays as it is, to be refused like any name that is missing. */
  public static List<String> expand(List<String> patterns, Tree tree)
      throws IOException, InterruptedException {
    List<String> paths = new ArrayList<>();
    for (String pattern : patterns) {
      List<String> matches = SPECIAL.matcher(pattern).find() ? matches(pattern, tree) : List.of();
      paths.addAll(matches.isEmpty() ? List.of(pattern) : matches);
    }
    return paths;
  }

  private static List<String> matches(String pattern, Tree tree)
      throws IOException, InterruptedException {
    List<String> found = List.of("");
    boolean plainSoFar = true;
    for (String part : Paths.names(pattern)) {
      plainSoFar &= !SPECIAL.matcher(part).find();
      List<String> below = new ArrayList<>();
      for (String folder : found) {
        for (String name : plainSoFar ? List.of(part) : matching(part, tree.namesIn(folder))) {
          below.add(folder + "/" + name);
        }
      }
      found = below;
    }
    return found;
  }

  /** A name such as "claims [final].csv" means itself. Hidden names are never matched. */
  private static List<String> matching(String part, List<String> names) {
    if (names.contains(part)) {
      return List.of(part);
    }
    try {
      PathMatcher matcher =
          FileSystems.getDefault().getPathMatcher("glob:" + part.replace("[^", "[!"));
      return names.stream()
          .filter(name -> !Paths.isHidden(name) && matcher.matches(Path.of(name)))
          .sorted()
          .toList();
    } catch (PatternSyntaxException e) {
      throw new Refused(
          Refusal.Reason.INVALID, part + " is neither a name nor a pattern: " + e.getDescription());
    }
  }
}
