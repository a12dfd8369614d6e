package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Java turns each byte that it can't decode into one sign, so different names would become one. */
final class GarbledArguments {
  private static final char SIGN = '\uFFFD';
  private static final Path COMMAND_LINE = Path.of("/proc/self/cmdline");
  private static final Path WORKING_FOLDER = Path.of("/proc/self/cwd");

  private GarbledArguments() {}

  /** The first of this process's arguments that is not as it was typed, or its working folder. */
  static Optional<String> first(String[] arguments) throws IOException {
    for (int i = 0; i < arguments.length; i++) {
      if (arguments[i].indexOf(SIGN) >= 0 && !wasTyped(arguments[i], arguments.length - i)) {
        return Optional.of(arguments[i]);
      }
    }
    // Java would take relative names to be in a folder of the garbled name, and `get` would make
    // it.
    String working = System.getProperty("user.dir");
    return working.indexOf(SIGN) < 0 || isWorkingFolder(working)
        ? Optional.empty()
        : Optional.of("the working folder " + working);
  }

  private static boolean isWorkingFolder(String name) throws IOException {
    return new File(name).exists()
        && Files.exists(WORKING_FOLDER)
        && Files.isSameFile(Path.of(name), WORKING_FOLDER);
  }

  /** The sign itself may be meant, as by a script that looks for it. */
  private static boolean wasTyped(String argument, int placeFromEnd) throws IOException {
    if (!Files.exists(COMMAND_LINE)) {
      return false;
    }
    // Each ends in a zero, so the last piece is empty.
    List<String> typed = List.of(Files.readString(COMMAND_LINE, ISO_8859_1).split("\0", -1));
    int place = typed.size() - 1 - placeFromEnd;
    return place >= 0 && typed.get(place).equals(new String(argument.getBytes(UTF_8), ISO_8859_1));
  }
}
