package org.deskfarm.engine.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.wire.TaskFailure.Blame;

/**
 * Finds what a command runs. A shipped script's interpreter is looked up here and not by the
 * kernel, so that a PC that lacks it is told from a broken script.
 */
public final class Executables {
  private static final Pattern SPACES = Pattern.compile("\\s+");

  /** For scripts that have no "#!" line. */
  private static final Map<String, String> INTERPRETERS =
      Map.of("py", "python3", "r", "Rscript", "pl", "perl", "rb", "ruby");

  /** Text that Windows runs by itself. */
  private static final Set<String> BATCH_FILES = Set.of("bat", "cmd");

  private final Path workingFolder;
  private final String searchPath;

  public Executables(Path workingFolder, String searchPath) {
    this.workingFolder = workingFolder;
    this.searchPath = searchPath;
  }

  /** The command with an absolute path as its first word. */
  List<String> resolve(List<String> command) throws IOException {
    String program = command.getFirst();
    Path shipped = workingFolder.resolve(program).normalize();
    List<String> words = new ArrayList<>();
    if (shipped.startsWith(workingFolder) && Files.isRegularFile(shipped)) {
      words.addAll(interpreter(shipped));
      words.add(shipped.toString());
    } else {
      words.add(installed(program).orElseThrow(() -> missing(program)));
    }
    words.addAll(command.subList(1, command.size()));
    return words;
  }

  /** The path of the first of these programs that this PC has. */
  public String firstInstalled(List<String> programs) {
    return programs.stream()
        .flatMap(program -> installed(program).stream())
        .findFirst()
        .orElseThrow(() -> notInstalled(programs.getLast()));
  }

  /** Empty for a program that needs none. */
  private List<String> interpreter(Path script) throws IOException {
    List<String> words = new ArrayList<>(namedInterpreter(script));
    if (words.size() > 1 && name(words.getFirst()).equals("env") && isProgram(words.get(1))) {
      words.removeFirst();
    }
    if (!words.isEmpty()) {
      // The author's /usr/local/bin/python3 may be /usr/bin/python3 here.
      String wanted = words.getFirst();
      words.set(
          0,
          installed(wanted)
              .or(() -> installed(name(wanted)))
              .orElseThrow(
                  () -> notInstalled(wanted + ", which " + script.getFileName() + " needs,")));
    }
    return words;
  }

  private static boolean isProgram(String argumentOfEnv) {
    return !argumentOfEnv.startsWith("-") && !argumentOfEnv.contains("=");
  }

  /**
   * What a shipped file asks to be run by; empty for a program that needs nothing.
   *
   * @throws TaskException for a script that doesn't say
   */
  static List<String> namedInterpreter(Path script) throws IOException {
    String start;
    try (InputStream in = Files.newInputStream(script)) {
      start = new String(in.readNBytes(256), UTF_8);
    }
    if (start.startsWith("#!")) {
      String line = start.substring(2).lines().findFirst().orElse("");
      return SPACES.splitAsStream(line).filter(word -> !word.isEmpty()).toList();
    }
    String name = name(script.toString());
    String usual = INTERPRETERS.get(extension(name));
    boolean isText = start.indexOf(0) < 0;
    // Its author's Bash would run it itself, and the C library would give it to sh.
    if (usual == null && (isText || isForAShell(name)) && !BATCH_FILES.contains(extension(name))) {
      throw new TaskException(
          Blame.INPUT,
          ("%1$s has no #! line, and sh and Bash give different lines for one script. Begin it"
                  + " with #!/bin/bash or #!/bin/sh, or name what runs it, as in \"bash %1$s\".")
              .formatted(name));
    }
    return Stream.ofNullable(usual).toList();
  }

  static boolean isForAShell(String program) {
    return extension(program).equals("sh");
  }

  private Optional<String> installed(String program) {
    Stream<Path> candidates =
        name(program).equals(program)
            ? Pattern.compile(File.pathSeparator)
                .splitAsStream(searchPath)
                .map(workingFolder::resolve)
                .flatMap(folder -> fileNames(program).map(folder::resolve))
            : Stream.of(workingFolder.resolve(program));
    return candidates
        .filter(path -> Files.isRegularFile(path) && Files.isExecutable(path))
        .map(Path::toString)
        .findFirst()
        // Python's own installer puts only this launcher on the PATH.
        .or(() -> program.equals("python3") ? installed("py.exe") : Optional.empty());
  }

  /** Python's installers for Windows make no python3.exe. */
  private static Stream<String> fileNames(String program) {
    return Stream.of(
        program, program + ".exe", program.replaceFirst("^python3$", "python") + ".exe");
  }

  private static TaskException missing(String program) {
    boolean inWorkingFolder = !name(program).equals(program) && !Path.of(program).isAbsolute();
    if (inWorkingFolder || isForAShell(program) || INTERPRETERS.containsKey(extension(program))) {
      return new TaskException(
          Blame.PROGRAM,
          program
              + " is not in the task's folder. Ship it with --files, and call it by its name"
              + " alone.");
    }
    return notInstalled(program);
  }

  private static TaskException notInstalled(String what) {
    return new TaskException(
        Blame.HOST, what + " is not installed on this PC, or not on its PATH.");
  }

  private static String name(String program) {
    return new File(program).getName();
  }

  private static String extension(String program) {
    int dot = program.lastIndexOf('.');
    return dot < 0 ? "" : program.substring(dot + 1).toLowerCase(Locale.ROOT);
  }
}
