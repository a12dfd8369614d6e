package org.deskfarm.peer.owner;

import static java.lang.foreign.MemorySegment.NULL;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;

/**
 * Asks 64-bit Windows. A service can't see a session's keyboard, so idle here means locked. This
 * class follows the Win32 reference, and has been run only under Wine.
 */
@SuppressWarnings("restricted")
final class WindowsDesk implements Desk {
  // WTS_SESSION_INFOW: its size, where its state is, and WTSActive.
  private static final long SESSION_BYTES = 24;
  private static final long STATE_OFFSET = 16;
  private static final int ACTIVE = 0;

  // WTSSessionInfoEx, where WTSINFOEXW has its SessionFlags, and WTS_SESSIONSTATE_LOCK.
  private static final int EXTENDED_INFO = 25;
  private static final long FLAGS_OFFSET = 16;
  private static final int LOCKED = 0;

  // SYSTEM_POWER_STATUS: its size, and its first byte when the PC is plugged in.
  private static final long POWER_BYTES = 12;
  private static final byte ONLINE = 1;

  private final MethodHandle listSessions =
      bind(
          "wtsapi32",
          "WTSEnumerateSessionsW",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS));
  private final MethodHandle querySession =
      bind(
          "wtsapi32",
          "WTSQuerySessionInformationW",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS));
  private final MethodHandle free =
      bind("wtsapi32", "WTSFreeMemory", FunctionDescriptor.ofVoid(ADDRESS));
  private final MethodHandle powerStatus =
      bind("kernel32", "GetSystemPowerStatus", FunctionDescriptor.of(JAVA_INT, ADDRESS));

  @Override
  public boolean unattended() throws IOException {
    try (var arena = Arena.ofConfined()) {
      MemorySegment list = arena.allocate(ADDRESS);
      MemorySegment count = arena.allocate(JAVA_INT);
      call("list the sessions", listSessions, NULL, 0, 1, list, count);
      MemorySegment sessions = take(list, count.get(JAVA_INT, 0) * SESSION_BYTES, arena);
      for (long at = 0; at < sessions.byteSize(); at += SESSION_BYTES) {
        if (sessions.get(JAVA_INT, at + STATE_OFFSET) == ACTIVE
            && !locked(sessions.get(JAVA_INT, at), arena)) {
          return false;
        }
      }
      return true;
    }
  }

  @Override
  public boolean onMains() throws IOException {
    try (var arena = Arena.ofConfined()) {
      MemorySegment status = arena.allocate(POWER_BYTES, Integer.BYTES);
      call("describe the power supply", powerStatus, status);
      return status.get(JAVA_BYTE, 0) == ONLINE;
    }
  }

  private boolean locked(int session, Arena arena) throws IOException {
    MemorySegment info = arena.allocate(ADDRESS);
    MemorySegment size = arena.allocate(JAVA_INT);
    call("describe a session", querySession, NULL, session, EXTENDED_INFO, info, size);
    return take(info, size.get(JAVA_INT, 0), arena).get(JAVA_INT, FLAGS_OFFSET) == LOCKED;
  }

  /** Copies a buffer that Windows allocated, and frees it. */
  private MemorySegment take(MemorySegment pointer, long bytes, Arena arena) throws IOException {
    MemorySegment buffer = pointer.get(ADDRESS, 0).reinterpret(bytes);
    MemorySegment copy = arena.allocate(bytes, Long.BYTES).copyFrom(buffer);
    call("free a buffer", free, buffer);
    return copy;
  }

  private static void call(String purpose, MethodHandle function, Object... arguments)
      throws IOException {
    Object result;
    try {
      result = function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IOException("Windows could not be asked to " + purpose, e);
    }
    if (result instanceof Integer succeeded && succeeded == 0) {
      throw new IOException("Windows refused to " + purpose);
    }
  }

  private static MethodHandle bind(String library, String name, FunctionDescriptor signature) {
    MemorySegment address = SymbolLookup.libraryLookup(library, Arena.global()).findOrThrow(name);
    return Linker.nativeLinker().downcallHandle(address, signature);
  }
}
