package org.deskfarm.peer.release;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.deskfarm.core.env.Releases;
import org.deskfarm.engine.process.Exec;
import org.deskfarm.engine.process.Platform;

/** The releases that are unpacked side by side on this PC, each in {@code releases/VERSION}. */
public record Installation(Path releases) {
  /** A package unpacks this last. */
  private static final String MARK = "installed";

  /** And this first: its files' sizes and their total, as {@code wc -c} prints them. */
  private static final String SIZES = "sizes";

  private static final Pattern SIZE = Pattern.compile(" *(\\d{1,18}) (.+)");

  /** A package runs on its own runtime. A checkout has no releases. */
  public static Installation ofThisProcess() {
    return new Installation(
        Path.of(System.getProperty("java.home"), "../../../releases").normalize());
  }

  public boolean has(String version) {
    return Releases.isVersion(version) && isWhole(releases.resolve(version));
  }

  /** An unpacking carries on after a write has failed, so its last file proves little. */
  private static boolean isWhole(Path release) {
    if (!Files.exists(release.resolve(MARK))) {
      return false;
    }
    try {
      List<String> lines = Files.readAllLines(release.resolve(SIZES));
      return !lines.isEmpty()
          && lines.getLast().endsWith(" total")
          && lines.stream().limit(lines.size() - 1L).allMatch(line -> isTrue(line, release));
    } catch (IOException e) {
      // Packages before 0.5.0 have no list.
      return e instanceof NoSuchFileException;
    }
  }

  private static boolean isTrue(String line, Path release) {
    Matcher size = SIZE.matcher(line);
    return size.matches()
        && new File(release.toFile(), size.group(2)).length() == Long.parseLong(size.group(1));
  }

  public boolean hasSeveral() {
    return after("").size() > 1;
  }

  List<String> after(String version) {
    String[] names = Objects.requireNonNullElse(releases.toFile().list(), new String[0]);
    return Stream.of(names)
        .filter(name -> Releases.isAfter(name, version) && has(name))
        .sorted()
        .toList();
  }

  /** Has that release run the command in place of this process. It returns only by throwing. */
  public void handOver(String version, List<String> arguments)
      throws IOException, InterruptedException {
    if (Platform.WINDOWS) {
      // Or Java leaves the quotes inside an argument unescaped.
      System.setProperty("jdk.lang.Process.allowAmbiguousCommands", "false");
      System.exit(
          new ProcessBuilder(windowsCommand(version, arguments)).inheritIO().start().waitFor());
    }
    String launcher = releases.resolve(version).resolve("bin/deskfarm").toString();
    Exec.become(Stream.concat(Stream.of(launcher), arguments.stream()).toList());
  }

  /**
   * As deskfarm.cmd would run it. That is passed over, since cmd.exe would parse the arguments
   * again.
   */
  public List<String> windowsCommand(String version, List<String> arguments) {
    Path lib = releases.resolve(version).resolve("lib");
    List<String> command = new ArrayList<>();
    command.add(lib.resolveSibling("runtime/bin/java.exe").toString());
    command.add("@" + lib.resolve("jvm.options"));
    if (Collections.indexOfSubList(arguments, List.of("peer", "run")) == 0) {
      command.add("@" + lib.resolve("peer.options"));
      command.add("-Xmx" + Objects.requireNonNullElse(System.getenv("DESKFARM_PEER_MEMORY"), "2g"));
    }
    command.add("-Ddeskfarm.examples=" + lib.resolve("examples.jar"));
    command.addAll(List.of("-cp", lib.resolve("deskfarm.jar").toString(), "org.deskfarm.cli.Main"));
    command.addAll(arguments);
    return command;
  }
}
