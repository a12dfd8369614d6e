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
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;

/**
 * Proves that a launcher confines, by having a child try what it must not be able to do. The child
 * tries it on a decoy that lies beside the key, so a confinement that fails harms nothing.
 */
public final class ConfinementProbe {
  private static final String DECOY = "confinement-decoy";
  private static final String KEPT_OUT = "kept out";
  private static final long PATIENCE_SECONDS = 120;

  /** Lies in the closed folder, and has the circumstances of the last proof. */
  private static final String PROOF = "confinement-proof";

  /** How the lines of a process's status start that say what it may do. */
  private static final List<String> RIGHTS =
      List.of("Uid", "Gid", "Groups", "Cap", "NoNewPrivs", "Seccomp");

  private ConfinementProbe() {}

  /**
   * As {@link #objection}, but a proof stands until the PC boots again, or the code, the launcher
   * or this process's rights change. A peer starts each time its owner leaves.
   */
  public static Optional<String> objectionUnlessProved(
      Launcher launcher, Platform.Enclosure enclosure) throws IOException {
    Path proof = enclosure.closed().resolve(PROOF);
    String boot = KernelFiles.read(Path.of("/proc/sys/kernel/random/boot_id"));
    byte[] circumstances = (boot + circumstances(launcher, enclosure)).getBytes(UTF_8);
    if (!boot.isEmpty()
        && Files.isReadable(proof)
        && Arrays.equals(circumstances, Files.readAllBytes(proof))) {
      return Optional.empty();
    }
    Files.deleteIfExists(proof);
    Optional<String> objection = objection(launcher, enclosure);
    if (objection.isEmpty()) {
      Files.write(proof, circumstances);
    }
    return objection;
  }

  private static String circumstances(Launcher launcher, Platform.Enclosure enclosure) {
    var text = new StringJoiner("\n", "", "\n");
    text.add(launcher.getClass().getName() + " " + enclosure.closed().toAbsolutePath());
    if (launcher instanceof LandlockLauncher landlock) {
      text.add("own memory: " + landlock.ownMemory());
    }
    for (Path code : HelperJvm.installation()) {
      text.add(code + " " + code.toFile().length() + " " + code.toFile().lastModified());
    }
    for (String line : KernelFiles.read(Path.of("/proc/self/status")).lines().toList()) {
      if (RIGHTS.stream().anyMatch(line::startsWith)) {
        text.add(line);
      }
    }
    return text.add(KernelFiles.read(Path.of("/proc/self/attr/current"))).toString();
  }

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
