package org.deskfarm.format.object;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** The first bytes of an object: magic, format version, kind, id and a checksum of them. */
public final class ObjectHeader {
  static final int BYTES = 18;

  private static final int MAGIC = 0x44464f42; // "DFOB"
  private static final byte VERSION = 1;

  private ObjectHeader() {}

  /** Whether a whole object holds parity, whose one section is read with no key. */
  public static boolean isParity(long id, ByteSource object) throws IOException {
    byte[] header = new byte[BYTES];
    object.readFully(id, 0, header, 0, BYTES);
    return isParity(id, header);
  }

  static boolean isParity(long id, byte[] header) throws DamagedObjectException {
    if (Arrays.equals(header, encode(id, false))) {
      return false;
    }
    if (Arrays.equals(header, encode(id, true))) {
      return true;
    }
    throw new DamagedObjectException(id, "it does not start with its version 1 header");
  }

  static byte[] encode(long id, boolean parity) {
    ByteBuffer header = ByteBuffer.allocate(BYTES);
    header.putInt(MAGIC).put(VERSION).put((byte) (parity ? 1 : 0)).putLong(id);
    CRC32C checksum = new CRC32C();
    checksum.update(header.array(), 0, header.position());
    return header.putInt((int) checksum.getValue()).array();
  }
}
