package org.deskfarm.format.object;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * A frame's header. It is followed by {@code storedLength} bytes of body and a checksum.
 *
 * @param plainLength of the bytes that the writer gave
 */
record Frame(int flags, int storedLength, int plainLength, int section) {
  static final int HEADER_BYTES = 12;
  static final int CHECKSUM_BYTES = 4;

  /** The frame ends its section. */
  static final int LAST = 1;

  static final int COMPRESSED = 2;

  /** The frame ends the object, and its body is the index. */
  static final int INDEX = 4;

  /** The body is a {@code Table} of the bytes that the writer gave. */
  static final int TABLE = 8;

  /** The frame starts a group of tables: see {@link GroupLayout}. */
  static final int DIRECTORY = 16;

  /** The frame holds one part of some of a group's tables. */
  static final int PARTS = 32;

  static Frame parse(long id, byte[] bytes, int offset) throws DamagedObjectException {
    ByteBuffer header = ByteBuffer.wrap(bytes, offset, HEADER_BYTES);
    int first = header.getInt();
    Frame frame = new Frame(first >>> 24, first & 0xffffff, header.getInt(), header.getInt());
    if (frame.plainLength < 0 || frame.plainLength > ObjectWriter.MAX_FRAME_BYTES) {
      throw new DamagedObjectException(id, "a frame has an impossible length");
    }
    return frame;
  }

  void write(byte[] bytes, int offset) {
    ByteBuffer.wrap(bytes, offset, HEADER_BYTES)
        .putInt(flags << 24 | storedLength)
        .putInt(plainLength)
        .putInt(section);
  }

  boolean has(int flag) {
    return (flags & flag) != 0;
  }

  /** Of header, body and checksum together. */
  int totalLength() {
    return HEADER_BYTES + storedLength + CHECKSUM_BYTES;
  }

  /** The checksum that belongs after this frame, whose header lies at {@code offset}. */
  int checksum(long id, int number, byte[] bytes, int offset) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, HEADER_BYTES + storedLength);
    return finishChecksum(checksum, id, number);
  }

  /** Adds the frame's place, so that even a holder with no key notices one that has moved. */
  static int finishChecksum(CRC32C overHeaderAndBody, long id, int number) {
    overHeaderAndBody.update(ByteBuffer.allocate(12).putLong(id).putInt(number).array());
    return (int) overHeaderAndBody.getValue();
  }
}
