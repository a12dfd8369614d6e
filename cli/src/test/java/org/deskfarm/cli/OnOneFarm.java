package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives a class's tests one cluster of three peers between them, and a working folder. */
abstract class OnOneFarm {
  @TempDir static Path folder;
  static Farm farm;

  private final List<Process> started = new CopyOnWriteArrayList<>();

  /** Not before all, since a known bug's test is excused only a failure of its own set-up. */
  @BeforeEach
  void startOnce() throws Exception {
    if (farm == null) {
      farm = Farm.start(folder, 3);
    }
  }

  @AfterEach
  void endCommands() {
    started.forEach(Process::destroyForcibly);
  }

  @AfterAll
  static void stop() throws Exception {
    try (Farm _ = farm) {
      farm = null;
    }
  }

  /** Starts a command that is ended with the test. */
  Deskfarm begin(Object... arguments) throws IOException {
    Deskfarm command = farm.begin(arguments);
    started.add(command.process);
    return command;
  }

  /** Runs a script that has deskfarm on its path. */
  static Deskfarm.Result bash(String script) throws Exception {
    var variables =
        Map.of(
            "PATH",
            Deskfarm.LAUNCHER.getParent() + ":" + System.getenv("PATH"),
            "DESKFARM_PROFILE",
            farm.profile().toString());
    return new Deskfarm(Path.of("bash"), folder, variables, "-c", script).await();
  }

  static Path write(String name, String text) throws IOException {
    return Samples.text(folder.resolve(name), text);
  }

  /** The jar of a job, whose source may use all of the API. */
  static Path jar(String name, String source) throws IOException {
    Path file = write(name + "/" + name + ".java", "import org.deskfarm.api.*;\n" + source);
    Path jar = folder.resolve(name + ".jar");
    tool("javac", "-proc:none", "-cp", System.getProperty("java.class.path"), file.toString());
    tool("jar", "cf", jar.toString(), "-C", file.getParent().toString(), ".");
    return jar;
  }

  /** Every peer's copies of every object. */
  static Set<Path> copies() throws IOException {
    try (Stream<Path> files = Files.list(folder.resolve("cluster/peers"))) {
      return files
          .flatMap(peer -> Stream.of(peer.resolve("store/objects").toFile().listFiles()))
          .map(File::toPath)
          .collect(Collectors.toCollection(HashSet::new));
    }
  }

  static void flipABit(Path copy) throws IOException {
    byte[] bytes = Files.readAllBytes(copy);
    bytes[bytes.length / 2] ^= 1;
    Files.write(copy, bytes);
  }

  /** For input where a refusal is right too, if it names the cause. */
  static void assertDoneOrRefused(Deskfarm.Result result, String cause, ThrowingCallable check)
      throws Throwable {
    if (result.status() == 0) {
      check.call();
    } else {
      assertThat(result.expect(1).err()).contains(cause);
    }
  }

  private static void tool(String name, String... arguments) {
    assertThat(
            java.util.spi.ToolProvider.findFirst(name)
                .orElseThrow()
                .run(System.out, System.err, arguments))
        .isZero();
  }
}
