package org.deskfarm.engine.input;

import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.Validity;
import java.util.function.IntToLongFunction;
import java.util.zip.CRC32C;

/** A digest of a Parquet column's values. What lies in a null's place is left out. */
final class BatchDigest {
  private static final long ODD = 0x9e3779b97f4a7c15L;

  private final CRC32C bytes = new CRC32C();
  private long numbers;

  /** Adds the reader's batch at hand. */
  void add(ColumnReader reader, PhysicalType type) {
    Validity validity = reader.getLeafValidity();
    IntToLongFunction values = values(reader, type);
    for (int at = 0, count = reader.getRecordCount(); at < count; at++) {
      numbers =
          validity.isNull(at)
              ? numbers + 1
              : Long.rotateLeft((numbers ^ values.applyAsLong(at)) * ODD, 29);
    }
  }

  long value() {
    return numbers ^ bytes.getValue();
  }

  private IntToLongFunction values(ColumnReader reader, PhysicalType type) {
    return switch (type) {
      case BOOLEAN -> at -> reader.getBooleans()[at] ? 1 : 0;
      case INT32 -> at -> reader.getInts()[at];
      case INT64 -> at -> reader.getLongs()[at];
      case FLOAT -> at -> Float.floatToRawIntBits(reader.getFloats()[at]);
      case DOUBLE -> at -> Double.doubleToRawLongBits(reader.getDoubles()[at]);
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY, INT96 -> {
        byte[] values = reader.getBinaryValues();
        int[] offsets = reader.getBinaryOffsets();
        yield at -> {
          int length = offsets[at + 1] - offsets[at];
          bytes.update(values, offsets[at], length);
          return length;
        };
      }
    };
  }
}
