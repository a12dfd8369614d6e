package org.deskfarm.engine.process;

import static java.lang.foreign.ValueLayout.ADDRESS;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A small JVM that confines itself and then becomes the wanted program, which keeps its process id,
 * pipes and environment. So no thread of the peer is ever confined. See journal/confining-jobs.md.
 */
public final class LandlockStarter {
  private static final String END_OF_FOLDERS = "--";

  private LandlockStarter() {}

  static Launcher launcher(Platform.Enclosure enclosure) {
    List<String> starter = new ArrayList<>(HelperJvm.command(LandlockStarter.class));
    starter.add(enclosure.closed().toAbsolutePath().toString());
    starter.add(enclosure.readable().toAbsolutePath().toString());
    enclosure.writable().forEach(folder -> starter.add(folder.toAbsolutePath().toString()));
    starter.add(END_OF_FOLDERS);
    return builder -> {
      List<String> wanted = builder.command();
      List<String> command = new ArrayList<>(starter);
      command.addAll(wanted);
      // The starter reads its arguments in the locale's encoding.
      builder.environment().put("LC_ALL", "C.UTF-8");
      try {
        return builder.command(command).start();
      } finally {
        builder.command(wanted);
      }
    };
  }

  /** Takes the closed folder, the readable one, the writable ones, "--" and a command. */
  public static void main(String[] arguments) throws IOException {
    int end = List.of(arguments).indexOf(END_OF_FOLDERS);
    List<Path> writable = new ArrayList<>();
    for (int index = 2; index < end; index++) {
      writable.add(Path.of(arguments[index]));
    }
    // The next starter runs from these files before it is confined.
    Landlock.bindThisThread(
        new Platform.Enclosure(Path.of(arguments[0]), Path.of(arguments[1]), writable),
        HelperJvm.installation());
    become(List.of(arguments).subList(end + 1, arguments.length));
  }

  /** The JVM's other threads end here, and the program inherits this thread's confinement. */
  private static void become(List<String> command) throws IOException {
    Arena arena = Arena.global();
    MemorySegment words = arena.allocate(ADDRESS, command.size() + 1L);
    for (int index = 0; index < command.size(); index++) {
      words.setAtIndex(ADDRESS, index, arena.allocateFrom(command.get(index)));
    }
    CLibrary.call(CLibrary.EXECVP, words.get(ADDRESS, 0).address(), words.address());
    throw new IOException(command.getFirst() + " could not be started");
  }
}
