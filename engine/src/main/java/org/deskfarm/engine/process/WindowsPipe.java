package org.deskfarm.engine.process;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.deskfarm.engine.process.WindowsApi.KERNEL;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.UUID;
import org.deskfarm.format.BulkOutputStream;

/**
 * A named pipe, whose writer can wait until all has been read. The JDK's own pipe can't tell a
 * script that read to the end from one that stopped within the last few kilobytes.
 */
final class WindowsPipe extends BulkOutputStream implements InputPipe {
  private static final int DUPLEX_FIRST_INSTANCE = 0x3 | 0x80000;
  private static final int REJECT_REMOTE_CLIENTS = 0x8;
  private static final int INVALID_HANDLE = -1;
  private static final int BUFFER_BYTES = 64 << 10;

  private final int handle;
  private boolean allRead = true;
  private boolean closed;

  WindowsPipe(ProcessBuilder reader) throws IOException {
    String name = "\\\\.\\pipe\\deskfarm-" + UUID.randomUUID();
    try (Arena arena = Arena.ofConfined()) {
      handle =
          KERNEL.call(
              "CreateNamedPipeW",
              arena.allocateFrom(name, UTF_16LE).address(),
              DUPLEX_FIRST_INSTANCE,
              REJECT_REMOTE_CLIENTS,
              1,
              BUFFER_BYTES,
              BUFFER_BYTES);
    }
    if (handle == INVALID_HANDLE) {
      throw new IOException("no pipe could be made");
    }
    reader.redirectInput(new File(name));
  }

  @Override
  public OutputStream into(Process process) {
    return this;
  }

  @Override
  public boolean mayEndAtControlZ() {
    return true;
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) throws IOException {
    // A reader would take an empty write for the end.
    if (length == 0) {
      return;
    }
    allRead = false;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment data = arena.allocate(length);
      MemorySegment.copy(bytes, offset, data, JAVA_BYTE, 0, length);
      long written = arena.allocate(JAVA_INT).address();
      if (closed || KERNEL.call("WriteFile", handle, data.address(), length, written) == 0) {
        throw new IOException("the pipe has ended");
      }
    }
  }

  /**
   * Waits until the reader has taken everything, or has gone. The flush also succeeds if a reader
   * that went has discarded the rest, so only one that is still there has read it.
   */
  @Override
  public synchronized int unread() {
    if (!allRead && !closed) {
      allRead =
          KERNEL.call("FlushFileBuffers", handle) != 0 && KERNEL.call("PeekNamedPipe", handle) != 0;
    }
    return allRead ? 0 : 1;
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      var _ = unread();
      closed = true;
      KERNEL.call("CloseHandle", handle);
    }
  }
}
