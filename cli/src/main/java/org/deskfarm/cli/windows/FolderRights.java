package org.deskfarm.cli.windows;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.deskfarm.engine.process.WindowsApi.SECURITY;
import static org.deskfarm.engine.process.WindowsApi.follow;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Locale;

/** Closes a peer's folder to all but its service, the system and the administrators. */
public final class FolderRights {
  private static final int FILE_OBJECT = 1;

  /** The owner, the list of rights, and that the list inherits nothing. */
  private static final int OWNER_AND_PROTECTED_LIST = 0x1 | 0x4 | 0x80000000;

  private FolderRights() {}

  /** The owner changes too, since any user may have made this folder in ProgramData. */
  public static void restrict(Path folder) throws IOException {
    String rights =
        "O:BAD:P(A;OICI;FA;;;SY)(A;OICI;FA;;;BA)(A;OICI;FA;;;%s)"
            .formatted(accountOf(ServiceHost.NAME));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment parsed = arena.allocate(ADDRESS);
      MemorySegment owner = arena.allocate(ADDRESS);
      MemorySegment list = arena.allocate(ADDRESS);
      MemorySegment unused = arena.allocate(JAVA_INT);
      SECURITY.require("ConvertStringSecurityDescriptorToSecurityDescriptorW", rights, 1, parsed);
      SECURITY.require("GetSecurityDescriptorOwner", follow(parsed, 0), owner, unused);
      SECURITY.require("GetSecurityDescriptorDacl", follow(parsed, 0), unused, list, unused);
      int error =
          SECURITY.call(
              "SetNamedSecurityInfoW",
              folder.toAbsolutePath().toString(),
              FILE_OBJECT,
              OWNER_AND_PROTECTED_LIST,
              follow(owner, 0),
              0,
              follow(list, 0));
      if (error != 0) {
        throw new IOException(
            "can't close %s to other accounts (error %d); use an administrator's prompt"
                .formatted(folder, error));
      }
    }
  }

  /** A service's SID follows from its name, so it is known before the service exists. */
  static String accountOf(String service) {
    try {
      byte[] name = service.toUpperCase(Locale.ROOT).getBytes(UTF_16LE);
      var hash = ByteBuffer.wrap(MessageDigest.getInstance("SHA-1").digest(name));
      var sid = new StringBuilder("S-1-5-80");
      while (hash.order(ByteOrder.LITTLE_ENDIAN).hasRemaining()) {
        sid.append('-').append(Integer.toUnsignedString(hash.getInt()));
      }
      return sid.toString();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-1", e);
    }
  }
}
