package org.deskfarm.engine.process;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A worker's helper JVM, which runs a {@link Tracer} for each thread that asks, since no process
 * can trace its own. It is confined as the worker is, so it is no part of the confinement. If it is
 * killed, so is all that it traces.
 */
public final class TracingProcess {
  private static final long PR_SET_PTRACER = 0x59616d61;

  private static volatile @Nullable Process helper;

  private TracingProcess() {}

  static boolean is(ProcessHandle process) {
    Process started = helper;
    return started != null && started.toHandle().equals(process);
  }

  /**
   * For this thread and all that it starts from now on.
   *
   * @param folder for {@link DivertedSharedMemory} and {@link DeniedReads}
   * @return false if this system doesn't allow it
   */
  static synchronized boolean traceThisThread(Path folder) throws IOException {
    if (!System.getProperty("os.arch").equals("amd64")) {
      return false;
    }
    Process process = helper;
    if (process == null || !process.isAlive()) {
      process =
          new ProcessBuilder(HelperJvm.command(TracingProcess.class))
              .directory(new File("/"))
              .redirectError(Redirect.DISCARD)
              .start();
      helper = process;
      // Yama would otherwise let only an ancestor attach.
      CLibrary.call(CLibrary.PRCTL, PR_SET_PTRACER, process.pid());
    }
    var request = new DataOutputStream(process.getOutputStream());
    request.writeInt(Integer.parseInt(LinuxPlatform.thisThread()));
    request.writeUTF(folder.toString());
    request.flush();
    // A JVM may print words of its own, in which neither answer occurs.
    int answer;
    do {
      answer = process.getInputStream().read();
    } while (answer > 1);
    return answer == 1;
  }

  /** Serves requests until the worker has ended. */
  public static void main(String[] arguments) {
    // A PC that leaves sends SIGTERM to all. The worker must end by that, and not be killed first.
    var never = new CompletableFuture<Void>();
    Runtime.getRuntime().addShutdownHook(new Thread(never::join));
    var requests = new DataInputStream(System.in);
    try {
      while (true) {
        var tracee = new Tracee(requests.readInt());
        Path folder = Path.of(requests.readUTF());
        Thread.ofPlatform().start(() -> trace(tracee, folder));
      }
    } catch (IOException workerHasEnded) {
      // So does this.
    } finally {
      Runtime.getRuntime().halt(0);
    }
  }

  private static void trace(Tracee first, Path folder) {
    boolean seized = first.seize();
    System.out.write(seized ? 1 : 0);
    System.out.flush();
    if (seized) {
      boolean diverts = Files.isDirectory(DivertedSharedMemory.placeIn(folder));
      new Tracer(
              diverts ? new DivertedSharedMemory(folder)::divert : (_, _) -> {},
              new DeniedReads(folder)::note)
          .serve();
    }
  }
}
