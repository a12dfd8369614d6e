package org.deskfarm.peer.owner;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Asks logind through libsystemd, over one lasting connection to the system's bus. Starting {@code
 * loginctl} for each look would cost several times what an idle peer does.
 */
final class Logind {
  private final String address;

  /** The library can block for over a minute, and a connection must stay on one thread. */
  private final ExecutorService asker =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("logind").daemon().factory());

  private @Nullable Future<Boolean> question;
  private @Nullable Bus bus;

  Logind(String address) {
    this.address = address;
  }

  static Logind ofThisPc() {
    String address = System.getenv("DBUS_SYSTEM_BUS_ADDRESS");
    return new Logind(address != null ? address : "unix:path=/run/dbus/system_bus_socket");
  }

  /** The hint covers all sessions, and is true if there is none. */
  boolean idleHint() throws IOException, InterruptedException {
    try {
      // A late answer is of no use, but questions must not pile up behind it.
      if (question != null && !question.isDone()) {
        throw new TimeoutException();
      }
      question = asker.submit(this::ask);
      return question.get(Probe.LIMIT_MILLIS, MILLISECONDS);
    } catch (TimeoutException e) {
      throw new IOException("logind gave no answer in " + Probe.LIMIT_MILLIS + " ms", e);
    } catch (ExecutionException e) {
      String cause = requireNonNull(e.getCause()).getMessage();
      throw new IOException("logind can't be asked at " + address + ": " + cause, e);
    }
  }

  private boolean ask() throws IOException {
    if (bus == null) {
      bus = new Bus(address);
    }
    return bus.idleHint();
  }

  /** The sd-bus calls. It connects when it is first asked, and again after any failure. */
  @SuppressWarnings("restricted")
  private static final class Bus {
    private static final int WORDS = 8;

    private final Arena arena = Arena.global();
    private final SymbolLookup library = SymbolLookup.libraryLookup("libsystemd.so.0", arena);

    /** Every function is called with eight words, of which it reads those that it needs. */
    private final MethodHandle caller =
        Linker.nativeLinker()
            .downcallHandle(
                FunctionDescriptor.of(
                    JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG,
                    JAVA_LONG, JAVA_LONG));

    private final long service = text("org.freedesktop.login1");
    private final long path = text("/org/freedesktop/login1");
    private final long manager = text("org.freedesktop.login1.Manager");
    private final long property = text("IdleHint");
    private final MemorySegment result = arena.allocate(JAVA_LONG);
    private final long address;
    private long connection;

    Bus(String address) {
      this.address = text(address);
    }

    boolean idleHint() throws IOException {
      try {
        if (connection == 0) {
          call("sd_bus_new", result.address());
          connection = result.get(JAVA_LONG, 0);
          call("sd_bus_set_address", connection, address);
          call("sd_bus_set_bus_client", connection, 1);
          call("sd_bus_start", connection);
        }
        call(
            "sd_bus_get_property_trivial",
            connection,
            service,
            path,
            manager,
            property,
            0,
            'b',
            result.address());
        return result.get(JAVA_INT, 0) != 0;
      } catch (IOException e) {
        long failed = connection;
        connection = 0;
        call("sd_bus_close_unref", failed);
        throw e;
      }
    }

    private long text(String value) {
      return arena.allocateFrom(value).address();
    }

    private void call(String function, long... given) throws IOException {
      long[] w = Arrays.copyOf(given, WORDS);
      MemorySegment code = library.findOrThrow(function);
      int status;
      try {
        status = (int) caller.invokeExact(code, w[0], w[1], w[2], w[3], w[4], w[5], w[6], w[7]);
      } catch (Throwable e) {
        throw new IllegalStateException(function + " can't be called", e);
      }
      if (status < 0) {
        throw new IOException(function + " gave errno " + -status);
      }
    }
  }
}
