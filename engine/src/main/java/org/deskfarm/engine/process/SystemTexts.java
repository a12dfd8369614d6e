package org.deskfarm.engine.process;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * The C library's texts for a tool that is missing, can't run or has crashed, which nearly all
 * programs and shells pass on. Others, such as "No data available", are as often a script's words.
 */
final class SystemTexts {
  /**
   * ENOENT, EIO, ENOEXEC, ENOMEM, EACCES, ENFILE, EMFILE, ETXTBSY, EFBIG, ENOSPC, EROFS, ELOOP,
   * ELIBACC, ELIBBAD, ESTALE and EDQUOT.
   */
  private static final List<Integer> ERRORS =
      List.of(2, 5, 8, 12, 13, 23, 24, 26, 27, 28, 30, 40, 79, 80, 116, 122);

  private static final Phrases ALL = new Phrases(Platform.LINUX ? ask() : List.of());

  private SystemTexts() {}

  /**
   * Not one that only begins a sentence of the program's own, as in "Permission denied for claim
   * 7".
   */
  static boolean anyIn(String line) {
    return ALL.anyIn(
        line, (text, at) -> line.startsWith(": ", at - 2) || !isWord(line, at + text.length()));
  }

  private static boolean isWord(String line, int at) {
    return at + 1 < line.length()
        && line.charAt(at) == ' '
        && Character.isLetterOrDigit(line.charAt(at + 1));
  }

  private static List<String> ask() {
    List<String> texts = new ArrayList<>();
    try (Arena arena = Arena.ofConfined()) {
      // In a task's language, which need not be that of this PC.
      long plain = CLibrary.address("newlocale", 0, arena.allocateFrom("C").address());
      long before = CLibrary.address("uselocale", plain);
      for (int error : ERRORS) {
        texts.add(text("strerror", error));
      }
      for (int signal : Crashes.SIGNALS) {
        texts.add(text("strsignal", signal));
      }
      CLibrary.address("uselocale", before);
    }
    return texts;
  }

  private static String text(String function, int number) {
    return MemorySegment.ofAddress(CLibrary.address(function, number))
        .reinterpret(Long.MAX_VALUE)
        .getString(0);
  }
}
