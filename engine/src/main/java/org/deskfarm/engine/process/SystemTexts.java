package org.deskfarm.engine.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The C library's texts for errors and crashes, which nearly all programs and shells pass on. */
final class SystemTexts {
  private static final int ERRORS = 133;

  /** SIGKILL, and those by which the kernel or a library ends a program that can't go on. */
  private static final List<Integer> CRASHES = List.of(4, 5, 6, 7, 8, 9, 11, 24, 25, 31);

  /** Without that of a broken pipe, by which every writer to a {@code head} ends. */
  private static final Map<Character, List<String>> BY_FIRST_LETTER =
      (Platform.LINUX ? ask() : List.<String>of())
          .stream().collect(Collectors.groupingBy(text -> text.charAt(0)));

  private SystemTexts() {}

  /** Not one that only begins a sentence of the program's own, as in "Bad address in claim 7". */
  static boolean anyIn(String line) {
    for (int at = 0; at < line.length(); at++) {
      for (String text : BY_FIRST_LETTER.getOrDefault(line.charAt(at), List.of())) {
        if (line.startsWith(text, at)
            && (line.startsWith(": ", at - 2) || !isWord(line, at + text.length()))) {
          return true;
        }
      }
    }
    return false;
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
      MemorySegment plain = call("newlocale", 0, arena.allocateFrom("C"), MemorySegment.NULL);
      MemorySegment before = call("uselocale", plain);
      for (int error = 1; error <= ERRORS; error++) {
        texts.add(text(call("strerror", error)));
      }
      for (int signal : CRASHES) {
        texts.add(text(call("strsignal", signal)));
      }
      call("uselocale", before);
    }
    return texts.stream().filter(text -> !text.equals("Broken pipe")).toList();
  }

  private static String text(MemorySegment address) {
    return address.reinterpret(Long.MAX_VALUE).getString(0);
  }

  /** Of a function that takes numbers and addresses, and returns an address. */
  private static MemorySegment call(String name, Object... arguments) {
    MemoryLayout[] types =
        List.of(arguments).stream()
            .map(each -> each instanceof Integer ? JAVA_INT : ADDRESS)
            .toArray(MemoryLayout[]::new);
    Linker linker = Linker.nativeLinker();
    try {
      return (MemorySegment)
          linker
              .downcallHandle(
                  linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(ADDRESS, types))
              .invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("a call to the C library failed", e);
    }
  }
}
