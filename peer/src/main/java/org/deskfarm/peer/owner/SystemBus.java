package org.deskfarm.peer.owner;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A connection to logind through libsystemd. It must stay on one thread, and a call can block for
 * over a minute.
 */
@SuppressWarnings("restricted")
final class SystemBus implements Closeable {
  static final String MANAGER_PATH = "/org/freedesktop/login1";
  static final String MANAGER = "org.freedesktop.login1.Manager";

  private static final String SERVICE = "org.freedesktop.login1";
  private static final int WORDS = 12;

  /** Every function is called with twelve words, of which it reads those that it needs. */
  private static final MethodHandle CALL =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(
                  JAVA_INT, Collections.nCopies(WORDS, JAVA_LONG).toArray(MemoryLayout[]::new)));

  private final SymbolLookup library;
  private final MemorySegment result = Arena.ofAuto().allocate(JAVA_LONG);
  private final long connection;

  SystemBus(String address) throws IOException {
    try {
      library = SymbolLookup.libraryLookup("libsystemd.so.0", Arena.global());
    } catch (IllegalArgumentException e) {
      throw new IOException(e.getMessage(), e);
    }
    call("sd_bus_new", result);
    connection = result.get(JAVA_LONG, 0);
    try {
      call("sd_bus_set_address", connection, address);
      call("sd_bus_set_bus_client", connection, 1);
      call("sd_bus_start", connection);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  static String addressOnThisPc() {
    return Objects.requireNonNullElse(
        System.getenv("DBUS_SYSTEM_BUS_ADDRESS"), "unix:path=/run/dbus/system_bus_socket");
  }

  boolean flag(String path, String type, String property) throws IOException {
    call("sd_bus_get_property_trivial", connection, SERVICE, path, type, property, 0, 'b', result);
    return result.get(JAVA_INT, 0) != 0;
  }

  String text(String path, String type, String property) throws IOException {
    call("sd_bus_get_property", connection, SERVICE, path, type, property, 0, result, "s");
    try (var reply = new Reply()) {
      return reply.text('s');
    }
  }

  /** Calls a method of the manager that takes up to four strings. */
  Reply ask(String method, String... arguments) throws IOException {
    String types = "s".repeat(arguments.length);
    List<Object> fixed =
        List.of(connection, SERVICE, MANAGER_PATH, MANAGER, method, 0, result, types);
    call("sd_bus_call_method", Stream.concat(fixed.stream(), Stream.of(arguments)).toArray());
    return new Reply();
  }

  @Override
  public void close() {
    invoke("sd_bus_close_unref", connection);
  }

  /** The reply that has just come. It owns any file descriptor in it. */
  final class Reply implements Closeable {
    private final long message = result.get(JAVA_LONG, 0);

    /** Goes into an array or a structure. False at the end of the array around it. */
    boolean enter(char kind, String contents) throws IOException {
      return call("sd_bus_message_enter_container", message, kind, contents) > 0;
    }

    void leave() throws IOException {
      call("sd_bus_message_exit_container", message);
    }

    void skip(String types) throws IOException {
      call("sd_bus_message_skip", message, types);
    }

    String text(char type) throws IOException {
      if (call("sd_bus_message_read_basic", message, type, result) == 0) {
        throw new IOException("logind's reply ends early");
      }
      return result.get(ADDRESS, 0).reinterpret(Long.MAX_VALUE).getString(0);
    }

    @Override
    public void close() {
      invoke("sd_bus_message_unref", message);
    }
  }

  private int call(String function, Object... arguments) throws IOException {
    int status = invoke(function, arguments);
    if (status < 0) {
      throw new IOException(function + " gave errno " + -status);
    }
    return status;
  }

  private int invoke(String function, Object... arguments) {
    try (Arena arena = Arena.ofConfined()) {
      long[] w = new long[WORDS];
      for (int at = 0; at < arguments.length; at++) {
        w[at] =
            switch (arguments[at]) {
              case String text -> arena.allocateFrom(text).address();
              case MemorySegment memory -> memory.address();
              case Character code -> code;
              default -> ((Number) arguments[at]).longValue();
            };
      }
      MemorySegment code = library.findOrThrow(function);
      return (int)
          CALL.invokeExact(
              code, w[0], w[1], w[2], w[3], w[4], w[5], w[6], w[7], w[8], w[9], w[10], w[11]);
    } catch (Throwable e) {
      throw new IllegalStateException(function + " can't be called", e);
    }
  }
}
