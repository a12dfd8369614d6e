package org.deskfarm.peer.owner;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.deskfarm.engine.process.WindowsApi.KERNEL;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.deskfarm.engine.process.WindowsApi;

/**
 * Asks 64-bit Windows. A service can't see a session's keyboard, so idle here means locked. This
 * class follows the Win32 reference, and has been run only under Wine.
 */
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

  // REASON_CONTEXT: its size, where its flags and its text are, and the flag for plain text.
  private static final long REASON_BYTES = 32;
  private static final long REASON_FLAGS_OFFSET = 4;
  private static final long REASON_TEXT_OFFSET = 8;
  private static final int SIMPLE_STRING = 1;

  // POWER_REQUEST_TYPE.
  private static final int SYSTEM_REQUIRED = 1;
  private static final int EXECUTION_REQUIRED = 3;

  private final WindowsApi terminals = new WindowsApi("wtsapi32");

  @Override
  public boolean unattended() throws IOException {
    try (var arena = Arena.ofConfined()) {
      MemorySegment list = arena.allocate(ADDRESS);
      MemorySegment count = arena.allocate(JAVA_INT);
      terminals.require("WTSEnumerateSessionsW", 0, 0, 1, list, count);
      MemorySegment sessions = take(list, count.get(JAVA_INT, 0) * SESSION_BYTES, arena);
      int console = KERNEL.call("WTSGetActiveConsoleSessionId");
      boolean sawConsole = false;
      for (long at = 0; at < sessions.byteSize(); at += SESSION_BYTES) {
        int session = sessions.get(JAVA_INT, at);
        if (sessions.get(JAVA_INT, at + STATE_OFFSET) == ACTIVE && !locked(session, arena)) {
          return false;
        }
        sawConsole |= session == console;
      }
      // The list may leave out what this account has no right to ask about.
      if (!sawConsole) {
        throw new IOException("Windows doesn't list the console's session");
      }
      return true;
    }
  }

  @Override
  public boolean onMains() throws IOException {
    try (var arena = Arena.ofConfined()) {
      MemorySegment status = arena.allocate(POWER_BYTES, Integer.BYTES);
      KERNEL.require("GetSystemPowerStatus", status);
      return status.get(JAVA_BYTE, 0) == ONLINE;
    }
  }

  @Override
  public Closeable keepAwake() throws IOException {
    int request;
    try (var arena = Arena.ofConfined()) {
      MemorySegment reason = arena.allocate(REASON_BYTES, Long.BYTES);
      reason.set(JAVA_INT, REASON_FLAGS_OFFSET, SIMPLE_STRING);
      reason.set(ADDRESS, REASON_TEXT_OFFSET, arena.allocateFrom(Wakefulness.REASON, UTF_16LE));
      request = KERNEL.call("PowerCreateRequest", reason);
    }
    Closeable release = () -> KERNEL.call("CloseHandle", request);
    try {
      KERNEL.require("PowerSetRequest", request, SYSTEM_REQUIRED);
      // A PC with Modern Standby would otherwise suspend programs once its screen is off.
      KERNEL.require("PowerSetRequest", request, EXECUTION_REQUIRED);
    } catch (IOException e) {
      release.close();
      throw e;
    }
    return release;
  }

  private boolean locked(int session, Arena arena) throws IOException {
    MemorySegment info = arena.allocate(ADDRESS);
    MemorySegment size = arena.allocate(JAVA_INT);
    terminals.require("WTSQuerySessionInformationW", 0, session, EXTENDED_INFO, info, size);
    return take(info, size.get(JAVA_INT, 0), arena).get(JAVA_INT, FLAGS_OFFSET) == LOCKED;
  }

  /** Copies a buffer that Windows allocated, and frees it. */
  private MemorySegment take(MemorySegment pointer, long bytes, Arena arena) {
    MemorySegment buffer = WindowsApi.follow(pointer, 0).asSlice(0, bytes);
    MemorySegment copy = arena.allocate(bytes, Long.BYTES).copyFrom(buffer);
    terminals.call("WTSFreeMemory", buffer);
    return copy;
  }
}
