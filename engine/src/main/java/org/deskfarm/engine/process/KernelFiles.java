package org.deskfarm.engine.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.StringTokenizer;
import java.util.stream.Stream;

/** Reads /proc and /sys, where what a file describes may end at any moment. */
final class KernelFiles {
  private KernelFiles() {}

  /** Empty if it is gone. */
  static String read(Path file) {
    try {
      return Files.readString(file, ISO_8859_1);
    } catch (IOException gone) {
      return "";
    }
  }

  /** Empty if it is gone. */
  static List<Path> list(Path folder) {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.toList();
    } catch (IOException | UncheckedIOException gone) {
      return List.of();
    }
  }

  /** "0" if there is no such label. */
  static String wordAfter(Path file, String label) {
    for (var words = new StringTokenizer(read(file)); words.hasMoreTokens(); ) {
      if (words.nextToken().equals(label)) {
        return words.nextToken();
      }
    }
    return "0";
  }

  /** The sum of the numbers that follow these labels. */
  static long sum(String text, String... labels) {
    long sum = 0;
    List<String> wanted = List.of(labels);
    for (var words = new StringTokenizer(text); words.hasMoreTokens(); ) {
      if (wanted.contains(words.nextToken())) {
        sum += Long.parseLong(words.nextToken());
      }
    }
    return sum;
  }
}
