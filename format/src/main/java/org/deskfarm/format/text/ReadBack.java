package org.deskfarm.format.text;

import java.io.IOException;
import java.util.zip.CRC32C;
import org.deskfarm.format.CorruptionException;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.object.SectionReader;
import org.deskfarm.format.table.Table;
import org.deskfarm.format.wire.ObjectRef;

/**
 * Proves that a newly sealed object decodes to the text that was read. From then on, the object's
 * own checksums protect it.
 */
public final class ReadBack {
  private ReadBack() {}

  /** Takes the next bytes of a section. */
  public interface Text {
    void accept(byte[] bytes, int offset, int length) throws IOException;
  }

  /** Sees tables while all their columns are decoded, which spares a second reader that work. */
  public interface Tables {
    Tables UNSEEN = (_, _) -> {};

    /** {@code offset} is where its text starts in the section's. */
    void see(Table table, int offset);
  }

  /** Decodes one section, as any later reader will. */
  public static void decode(ObjectRef object, byte[] key, int section, ByteSource sealed, Text text)
      throws IOException {
    decode(object, key, section, sealed, text, Tables.UNSEEN);
  }

  private static void decode(
      ObjectRef object, byte[] key, int section, ByteSource sealed, Text text, Tables tables)
      throws IOException {
    try {
      var reader = SectionReader.ofObject(object.getId(), key, section, sealed, object.getSize());
      byte[] frame = new byte[0];
      int[] offset = {0};
      reader.tellingOfTables(table -> tables.see(table, offset[0]));
      for (int length = reader.nextLength(); length > 0; length = reader.nextLength()) {
        if (frame.length < length) {
          frame = new byte[Math.max(length, frame.length == 0 ? 0 : ObjectWriter.FRAME_BYTES)];
        }
        text.accept(frame, 0, reader.read(frame, 0));
        offset[0] += length;
      }
    } catch (DamagedObjectException e) {
      throw (IOException) new CorruptionException("a sealed chunk").initCause(e);
    }
  }

  /** Fails unless the section's text has this CRC32C. */
  public static void require(
      int checksum, ObjectRef object, byte[] key, int section, ByteSource sealed)
      throws IOException {
    require(checksum, object, key, section, sealed, Tables.UNSEEN);
  }

  static void require(
      int checksum, ObjectRef object, byte[] key, int section, ByteSource sealed, Tables tables)
      throws IOException {
    var decoded = new CRC32C();
    decode(object, key, section, sealed, decoded::update, tables);
    require(checksum, (int) decoded.getValue());
  }

  /** Fails unless the two checksums of one text agree. */
  public static void require(int before, int after) throws CorruptionException {
    if (before != after) {
      throw new CorruptionException("text that was about to be stored");
    }
  }

  public static int checksum(byte[] bytes, int offset, int length) {
    var crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }
}
