package org.deskfarm.cli.jobs;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Paths as Hadoop's command lines write them. */
final class HadoopPaths {
  private static final Pattern HDFS = Pattern.compile("^hdfs:(//[^/]*)?");

  private HadoopPaths() {}

  static boolean isInHdfs(String path) {
    return HDFS.matcher(path).find();
  }

  /** The store stands in for whichever HDFS the path names. */
  static String inStore(String path) {
    return HDFS.matcher(path).replaceFirst("");
  }

  /**
   * Splits a list such as {@code /a,/b}. A comma is part of a name inside a pattern's brackets,
   * before a space, and in an absolute path unless another absolute path follows.
   */
  static List<String> split(String list) {
    List<String> paths = new ArrayList<>();
    int start = 0;
    int depth = 0;
    for (int at = 0; at < list.length(); at++) {
      switch (list.charAt(at)) {
        case '{', '[' -> depth++;
        case '}', ']' -> depth = Math.max(0, depth - 1);
        case ',' -> {
          String rest = list.substring(at + 1);
          boolean relative = !isAbsolute(list.substring(start)) && rest.matches("\\S.*");
          if (depth == 0 && (relative || isAbsolute(rest))) {
            paths.add(inStore(list.substring(start, at)));
            start = at + 1;
          }
        }
        default -> {}
      }
    }
    paths.add(inStore(list.substring(start)));
    return paths;
  }

  private static boolean isAbsolute(String path) {
    return path.startsWith("/") || isInHdfs(path);
  }
}
