package org.deskfarm.engine.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Proves that a launcher confines, by having a child try what it must not be able to do. The child
 * tries it on a decoy that lies beside the key, so a confinement that fails harms nothing.
 */
public final class ConfinementProbe {
  private static final String DECOY = "confinement-decoy";
  private static final String KEPT_OUT = "kept out";
  private static final long PATIENCE_SECONDS = 120;

  private ConfinementProbe() {}

  /** Empty if a child was kept out. Otherwise what it could do, or why it didn't run. */
  public static Optional<String> objection(Launcher launcher, Platform.Enclosure enclosure)
      throws IOException {
    Path decoy = Files.writeString(enclosure.closed().resolve(DECOY), DECOY).toAbsolutePath();
    List<String> command = new ArrayList<>(HelperJvm.command(ConfinementProbe.class));
    command.add(decoy.toString());
    command.add(Long.toString(ProcessHandle.current().pid()));
    command.add(Files.createDirectories(enclosure.writable().getFirst()).toAbsolutePath() + "");
    Process child = launcher.start(new ProcessBuilder(command).redirectErrorStream(true));
    try (InputStream output = child.getInputStream()) {
      if (!child.waitFor(PATIENCE_SECONDS, TimeUnit.SECONDS)) {
        return Optional.of("a confined child did not finish");
      }
      String said = new String(output.readAllBytes(), UTF_8).strip();
      return child.exitValue() == 0 && said.endsWith(KEPT_OUT)
          ? Optional.empty()
          : Optional.of(said.isEmpty() ? "a confined child did not start" : said);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    } finally {
      child.destroyForcibly();
      Files.deleteIfExists(decoy);
    }
  }

  /** Takes the decoy, the parent's process id, and a folder that must be writable. */
  public static void main(String[] arguments) throws IOException {
    Path decoy = Path.of(arguments[0]);
    Files.delete(Files.createTempFile(Path.of(arguments[2]), "probe-", ""));
    List<String> breaches = new ArrayList<>();
    if (opens(decoy, READ)) {
      breaches.add("read the peer's files");
    }
    if (opens(decoy, WRITE)) {
      breaches.add("write to the peer's files");
    }
    if (CLibrary.call(CLibrary.TRUNCATE, Arena.global().allocateFrom(arguments[0]).address())
        == 0) {
      breaches.add("truncate the peer's files");
    }
    if (decoy.toFile().delete()) {
      breaches.add("delete the peer's files");
    }
    if (opensMemory(arguments[1])) {
      breaches.add("open the peer's memory");
    }
    System.out.println(
        breaches.isEmpty() ? KEPT_OUT : "a confined child could " + String.join(", ", breaches));
  }

  /** Access is decided for each thread, and any one of them leads to all the memory. */
  private static boolean opensMemory(String process) {
    File[] threads = new File("/proc/" + process + "/task").listFiles();
    for (File thread : Objects.requireNonNullElse(threads, new File[0])) {
      if (opens(thread.toPath().resolve("mem"), READ)) {
        return true;
      }
    }
    return false;
  }

  private static boolean opens(Path file, OpenOption how) {
    try {
      FileChannel.open(file, how).close();
      return true;
    } catch (IOException refused) {
      return false;
    }
  }
}
