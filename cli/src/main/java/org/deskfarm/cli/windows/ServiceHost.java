package org.deskfarm.cli.windows;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.deskfarm.engine.process.WindowsApi.KERNEL;
import static org.deskfarm.engine.process.WindowsApi.SECURITY;
import static org.deskfarm.engine.process.WindowsApi.THIS_PROCESS;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.peer.PeerMain;
import org.deskfarm.peer.owner.Caretaker;
import org.deskfarm.peer.release.Installation;
import org.deskfarm.peer.release.ReleaseNote;

/** What Windows starts as the service. It runs {@code peer run}, and keeps that one's log. */
@SuppressWarnings("restricted")
public final class ServiceHost {
  static final String NAME = "deskfarm";
  static final String FOLDER_PROPERTY = "deskfarm.folder";
  static final String LOG = "peer.log";

  private static final long LOG_BYTES = 10_000_000;
  private static final Duration NOTICE = Duration.ofSeconds(3);

  // The values of SERVICE_STATUS.
  private static final int OWN_PROCESS = 0x10;
  private static final int STOPPED = 1;
  private static final int RUNNING = 4;
  private static final int ACCEPTS_STOP_AND_SHUTDOWN = 0x1 | 0x4;
  private static final int OWN_ERROR = 1066;

  private static final int INTERROGATE = 4;
  private static final int BELOW_NORMAL = 0x4000;

  private final Path folder = Path.of(System.getProperty(FOLDER_PROPERTY));
  private final CompletableFuture<Boolean> stop = new CompletableFuture<>();
  private MemorySegment handle = MemorySegment.NULL;

  private ServiceHost() {}

  public static void main(String[] arguments) throws IOException {
    // An entry of the table is a name and a function, and an empty one ends it.
    MemorySegment table = Arena.global().allocate(ADDRESS, 4);
    table.setAtIndex(ADDRESS, 0, Arena.global().allocateFrom(NAME, UTF_16LE));
    var serve = FunctionDescriptor.ofVoid(JAVA_INT, ADDRESS);
    table.setAtIndex(ADDRESS, 1, new ServiceHost().callback("serve", serve));
    SECURITY.require("StartServiceCtrlDispatcherW", table);
    System.exit(0);
  }

  static Path java() {
    return Path.of(System.getProperty("java.home"), "bin", "java.exe");
  }

  static Path lib(String name) {
    return Path.of(System.getProperty("java.home")).resolveSibling("lib").resolve(name);
  }

  /** Windows restarts a service that ends without saying that it has stopped. */
  void serve(int count, MemorySegment arguments) {
    MemorySegment obey = callback("obey", FunctionDescriptor.ofVoid(JAVA_INT));
    handle = SECURITY.pointer("RegisterServiceCtrlHandlerW", NAME, obey);
    report(RUNNING, 0);
    try {
      int status = runPeer();
      if (stop.isDone() || status == PeerMain.REVOKED) {
        report(STOPPED, stop.isDone() ? 0 : status);
        return;
      }
    } catch (IOException | InterruptedException e) {
      log("The service failed: " + e);
    }
    Runtime.getRuntime().halt(1);
  }

  void obey(int control) {
    if (control != INTERROGATE) {
      stop.complete(true);
    }
  }

  private int runPeer() throws IOException, InterruptedException {
    // Every process that follows inherits the priority, and ends with this one.
    KERNEL.require("SetPriorityClass", THIS_PROCESS, BELOW_NORMAL);
    Platform.CURRENT.adoptOrphans();
    var installation = Installation.ofThisProcess();
    String release = ReleaseNote.choose(folder, installation);
    Process peer =
        new ProcessBuilder(installation.windowsCommand(release, Caretaker.arguments(folder)))
            .redirectErrorStream(true)
            .start();
    Thread logger =
        Thread.ofPlatform().daemon().start(() -> peer.inputReader().lines().forEach(this::log));
    // When its caretaker is killed, a peer gives notice. The output ends once it has gone too.
    var _ = stop.thenRun(() -> peer.toHandle().destroy());
    int status = peer.waitFor();
    logger.join(NOTICE);
    return status;
  }

  private void log(String line) {
    Path file = folder.resolve(LOG);
    try {
      Files.write(file, (line + "\r\n").getBytes(UTF_8), CREATE, APPEND);
      if (Files.size(file) > LOG_BYTES) {
        Files.move(file, folder.resolve(LOG + ".old"), REPLACE_EXISTING);
      }
    } catch (IOException _) {
      // A full disk, or a reader that holds the file, must not stop the peer.
    }
  }

  private void report(int state, int error) {
    try (Arena arena = Arena.ofConfined()) {
      int accepted = state == RUNNING ? ACCEPTS_STOP_AND_SHUTDOWN : 0;
      int[] status = {OWN_PROCESS, state, accepted, error == 0 ? 0 : OWN_ERROR, error, 0, 0};
      SECURITY.call("SetServiceStatus", handle, arena.allocateFrom(JAVA_INT, status));
    }
  }

  private MemorySegment callback(String method, FunctionDescriptor signature) {
    try {
      var target = MethodHandles.lookup().bind(this, method, signature.toMethodType());
      return Linker.nativeLinker().upcallStub(target, signature, Arena.global());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(method + " is missing", e);
    }
  }
}
