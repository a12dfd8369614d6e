package org.deskfarm.core.env;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.List;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Bytes that stay in memory for long, and are checked whenever they are used. Any thread may use
 * them.
 */
public final class Checksummed {

  private final Supplier<ByteString> source;
  private final int size;
  private volatile @Nullable Integer checksum;

  public Checksummed(ByteString bytes) {
    this(bytes, () -> bytes);
  }

  /** Bytes that are kept elsewhere, and fetched for each use. */
  public Checksummed(ByteString bytes, Supplier<ByteString> fetch) {
    this(bytes.size(), fetch);
    checksum = checksum(List.of(bytes));
  }

  /** About so many bytes, which are made anew for each use and must come out as they first did. */
  Checksummed(int size, Supplier<ByteString> source) {
    this.size = size;
    this.source = source;
  }

  /** Throws {@link DamagedState} unless they are as they were. */
  public ByteString bytes() {
    ByteString bytes = source.get();
    check(bytes);
    return bytes;
  }

  public int size() {
    return size;
  }

  /** Checks after parsing, so that no change can come between the check and the use. */
  public <T> T parse(Parser<T> parser) {
    try {
      ByteString bytes = source.get();
      T message = parser.parseFrom(bytes);
      check(bytes);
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

  private void check(ByteString bytes) {
    Integer known = checksum;
    if (known == null) {
      checksum = checksum(List.of(bytes));
    } else {
      require(known, List.of(bytes));
    }
  }
}
