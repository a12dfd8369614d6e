package org.deskfarm.engine.process;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/** The C library's texts for errors and crashes, which nearly all programs and shells pass on. */
final class SystemTexts {
  private static final int ERRORS = 133;
  private static final Phrases ALL = new Phrases(Platform.LINUX ? ask() : List.of());

  private SystemTexts() {}

  /** Not one that only begins a sentence of the program's own, as in "Bad address in claim 7". */
  static boolean anyIn(String line) {
    return ALL.anyIn(
        line, (text, at) -> line.startsWith(": ", at - 2) || !isWord(line, at + text.length()));
  }

  private static boolean isWord(String line, int at) {
    return at + 1 < line.length()
        && line.charAt(at) == ' '
        && Character.isLetterOrDigit(line.charAt(at + 1));
  }

  /** Without that of a broken pipe, by which every writer to a {@code head} ends. */
  private static List<String> ask() {
    List<String> texts = new ArrayList<>();
    try (Arena arena = Arena.ofConfined()) {
      // In a task's language, which need not be that of this PC.
      long plain = CLibrary.address("newlocale", 0, arena.allocateFrom("C").address());
      long before = CLibrary.address("uselocale", plain);
      for (int error = 1; error <= ERRORS; error++) {
        texts.add(text("strerror", error));
      }
      for (int signal : Crashes.SIGNALS) {
        texts.add(text("strsignal", signal));
      }
      CLibrary.address("uselocale", before);
    }
    return texts.stream().filter(text -> !text.equals("Broken pipe")).toList();
  }

  private static String text(String function, int number) {
    return MemorySegment.ofAddress(CLibrary.address(function, number))
        .reinterpret(Long.MAX_VALUE)
        .getString(0);
  }
}
