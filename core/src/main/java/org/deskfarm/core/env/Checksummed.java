package org.deskfarm.core.env;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.List;
import java.util.zip.CRC32C;

/** Bytes that stay in memory for long, and are checked whenever they are used. */
public final class Checksummed {
  private final ByteString bytes;
  private final int checksum;

  public Checksummed(ByteString bytes) {
    this.bytes = bytes;
    checksum = checksum(List.of(bytes));
  }

  /** Throws {@link DamagedState} unless they are as they were. */
  public ByteString bytes() {
    require(checksum, List.of(bytes));
    return bytes;
  }

  public int size() {
    return bytes.size();
  }

  /** Checks after parsing, so that no change can come between the check and the use. */
  public <T> T parse(Parser<T> parser) {
    try {
      T message = parser.parseFrom(bytes);
      require(checksum, List.of(bytes));
      return message;
    } catch (InvalidProtocolBufferException e) {
      throw new DamagedState("a part of the catalogue");
    }
  }

  /** CRC32C of the parts, end to end. */
  public static int checksum(List<ByteString> parts) {
    var crc = new CRC32C();
    for (ByteString part : parts) {
      part.asReadOnlyByteBufferList().forEach(crc::update);
    }
    return (int) crc.getValue();
  }

  /** Throws {@link DamagedState} unless the parts have this checksum. */
  public static void require(int checksum, List<ByteString> parts) {
    if (checksum(parts) != checksum) {
      throw new DamagedState("a part of the catalogue");
    }
  }
}
