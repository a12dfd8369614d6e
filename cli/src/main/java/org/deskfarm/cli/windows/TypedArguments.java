package org.deskfarm.cli.windows;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.UTF_16LE;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.engine.process.WindowsApi;

/**
 * The arguments as they were typed. java.exe narrows them to the system's code page, and expands a
 * pattern of stored files against the local disk.
 */
public final class TypedArguments {
  private TypedArguments() {}

  public static String[] after(Class<?> main, String[] asJavaGaveThem) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment count = arena.allocate(JAVA_INT);
      MemorySegment line = WindowsApi.KERNEL.pointer("GetCommandLineW");
      MemorySegment words = new WindowsApi("shell32").pointer("CommandLineToArgvW", line, count);
      List<String> all =
          IntStream.range(0, count.get(JAVA_INT, 0))
              .mapToObj(at -> WindowsApi.follow(words, at).getString(0, UTF_16LE))
              .toList();
      int start = all.indexOf(main.getName()) + 1;
      return start == 0 ? asJavaGaveThem : all.subList(start, all.size()).toArray(String[]::new);
    }
  }
}
