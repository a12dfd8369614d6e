package org.deskfarm.engine.process;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** The account that this process runs under on Windows. */
final class WindowsAccount {
  /** S-1-5-18. The account's name is translated, so only this tells it. */
  private static final byte[] LOCAL_SYSTEM = {1, 1, 0, 0, 0, 0, 0, 5, 18, 0, 0, 0};

  private WindowsAccount() {}

  static boolean isLocalSystem() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment account = arena.allocateFrom(JAVA_BYTE, LOCAL_SYSTEM);
      MemorySegment isMember = arena.allocate(JAVA_INT);
      if (WindowsApi.SECURITY.call("CheckTokenMembership", 0, account.address(), isMember.address())
          == 0) {
        throw new IllegalStateException("Windows refused CheckTokenMembership");
      }
      return isMember.get(JAVA_INT, 0) != 0;
    }
  }
}
