package org.deskfarm.format.object;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** The first bytes of an object: magic, format version, kind, id and a checksum of them. */
public final class ObjectHeader {
  static final int BYTES = 18;

  private static final int MAGIC = 0x44464f42; // "DFOB"
  private static final byte VERSION = 2;

  /** It has no groups of tables, and is otherwise the same. */
  private static final byte FIRST_VERSION = 1;

  private ObjectHeader() {}

  /** Whether a whole object holds parity, whose one section is read with no key. */
  public static boolean isParity(long id, ByteSource object) throws IOException {
    byte[] header = new byte[BYTES];
    object.readFully(id, 0, header, 0, BYTES);
    return isParity(id, header);
  }

  static boolean isParity(long id, byte[] header) throws DamagedObjectException {
    byte version = header[Integer.BYTES] == FIRST_VERSION ? FIRST_VERSION : VERSION;
    if (Arrays.equals(header, encode(id, version, false))) {
      return false;
    }
    if (Arrays.equals(header, encode(id, version, true))) {
      return true;
    }
    throw new DamagedObjectException(id, "it does not start with its header, of version 1 or 2");
  }

  /** Parity keeps the first version, so that building it again gives the very same bytes. */
  static byte[] encode(long id, boolean parity) {
    return encode(id, parity ? FIRST_VERSION : VERSION, parity);
  }

  private static byte[] encode(long id, byte version, boolean parity) {
    ByteBuffer header = ByteBuffer.allocate(BYTES);
    header.putInt(MAGIC).put(version).put((byte) (parity ? 1 : 0)).putLong(id);
    CRC32C checksum = new CRC32C();
    checksum.update(header.array(), 0, header.position());
    return header.putInt((int) checksum.getValue()).array();
  }
}
