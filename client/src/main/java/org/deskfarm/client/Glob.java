package org.deskfarm.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.deskfarm.core.store.state.NamePattern;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.core.store.state.Selection;
import org.deskfarm.format.text.InputNames;

/** Expands patterns over local files, by the rules that the store has for its own. */
public final class Glob {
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
      List<String> matches = NamePattern.isPattern(pattern) ? matches(pattern, tree) : List.of();
      paths.addAll(matches.isEmpty() ? List.of(pattern) : matches);
    }
    return paths;
  }

  private static List<String> matches(String pattern, Tree tree)
      throws IOException, InterruptedException {
    List<String> found = List.of("");
    boolean plainSoFar = true;
    for (String part : Paths.names(pattern)) {
      plainSoFar &= !NamePattern.isPattern(part);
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

  private static List<String> matching(String part, List<String> names) {
    var folder = new TreeMap<String, String>();
    names.forEach(name -> folder.put(name, name));
    return Selection.matching(part, folder, InputNames::isInput);
  }
}
