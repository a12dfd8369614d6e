package org.deskfarm.peer.owner;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.engine.process.ProcessTree;
import org.deskfarm.peer.Compilers;
import org.deskfarm.peer.LeaderWarmUp;
import org.deskfarm.peer.Peer;
import org.deskfarm.peer.PeerMain;
import org.deskfarm.peer.owner.Lookout.Duty;
import org.deskfarm.peer.tasks.PieceMemory;

/**
 * One stay of the peer, as a process of its own, so that its end gives back all its memory. It
 * lasts until its standard input closes: that needs no signal, which Windows lacks, and happens too
 * if the caretaker is killed.
 */
public final class Shift {
  /** Set by the launcher to a start-up cache of a peer's classes. */
  private static final String CACHE_PROPERTY = "deskfarm.peer.aot";

  /** Only this one has the leader's classes. */
  private static final String WHOLE_CACHE_PROPERTY = "deskfarm.aot";

  private Shift() {}

  /** Takes the peer's folder, its slots at most, and its memory allowance. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    var limits =
        new Peer.Limits(Integer.parseInt(arguments[1]), Long.parseLong(arguments[2]), true);
    // An owner who is at the PC decides when it sleeps.
    PeerMain.start(
        Path.of(arguments[0]), limits, limits.slots() > 0 ? Wakefulness.ofThisPc() : () -> {});
    Thread.startVirtualThread(Shift::endAtSwitch);
    System.in.transferTo(OutputStream.nullOutputStream());
    System.exit(0);
  }

  private static void endAtSwitch() {
    try {
      PeerMain.awaitSwitch();
      // The peer has given its notice already.
      Runtime.getRuntime().halt(PeerMain.SWITCHED);
    } catch (InterruptedException _) {
      // The process is ending.
    }
  }

  static Process begin(Path folder, Duty duty, OwnerPolicy policy) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(Compilers.options(folder));
    String cache = System.getProperty(CACHE_PROPERTY);
    if (cache != null) {
      String fitting =
          Compilers.both(folder) ? System.getProperty(WHOLE_CACHE_PROPERTY, cache) : cache;
      command.add("-XX:AOTCache=" + fitting);
      if (!fitting.equals(cache)) {
        command.addAll(LeaderWarmUp.options(Path.of(fitting)));
      }
    }
    // Libraries unpack their native code there. Windows can't delete it while it is loaded, and in
    // a shared folder a job could swap it.
    Path temporary = folder.resolve("temporary");
    Folders.delete(temporary);
    command.add("-Djava.io.tmpdir=" + Files.createDirectories(temporary));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Shift.class.getName()));
    command.add(folder.toString());
    command.add(Integer.toString(duty == Duty.WORK ? Integer.MAX_VALUE : 0));
    command.add(Long.toString(policy.memoryAllowanceBytes()));
    return new ProcessBuilder(duty == Duty.WORK ? command : Platform.CURRENT.atLowPriority(command))
        .redirectOutput(Redirect.INHERIT)
        .redirectError(Redirect.INHERIT)
        .start();
  }

  /** The peer kills its tasks at once, and has this long for its notice and its exit. */
  static void end(Process shift, Duration patience) throws IOException, InterruptedException {
    shift.getOutputStream().close();
    if (!shift.waitFor(patience)) {
      ProcessTree.kill(shift.toHandle());
      shift.waitFor();
    }
    PieceMemory.freeAbandoned();
  }
}
