package org.deskfarm.engine.output.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;
import org.deskfarm.format.wire.TypedColumn;

/** How Parquet holds a column of a stored answer. The numbers are those of parquet.thrift. */
record StoredType(TypedColumn column) {
  static final int BOOLEAN = 0;
  static final int INT32 = 1;
  static final int INT64 = 2;
  private static final int FLOAT = 4;
  private static final int DOUBLE = 5;
  private static final int BYTE_ARRAY = 6;
  private static final int FIXED_LEN_BYTE_ARRAY = 7;
  private static final int OPTIONAL = 1;

  int physical() {
    return switch (column.getType()) {
      case BOOLEAN -> BOOLEAN;
      case TINYINT, SMALLINT, INTEGER, DATE -> INT32;
      case BIGINT, TIME, TIMESTAMP, TIMESTAMPTZ -> INT64;
      case DECIMAL ->
          column.getPrecision() <= 9
              ? INT32
              : column.getPrecision() <= 18 ? INT64 : FIXED_LEN_BYTE_ARRAY;
      case FLOAT -> FLOAT;
      case DOUBLE -> DOUBLE;
      case UUID -> FIXED_LEN_BYTE_ARRAY;
      default -> BYTE_ARRAY;
    };
  }

  /** Of a value that fits in a word. */
  int width() {
    return physical() == INT32 || physical() == FLOAT ? Integer.BYTES : Long.BYTES;
  }

  /** With both the older annotation and the newer, where each has one. */
  ThriftStruct schemaElement() {
    var element = new ThriftStruct().i32(1, physical());
    if (physical() == FIXED_LEN_BYTE_ARRAY) {
      element = element.i32(2, 2 * Long.BYTES);
    }
    element = element.i32(3, OPTIONAL).binary(4, column.getName().getBytes(UTF_8));
    return switch (column.getType()) {
      case VARCHAR -> annotated(element.i32(6, 0), 1, new ThriftStruct());
      case DECIMAL ->
          annotated(
              element.i32(6, 5).i32(7, column.getScale()).i32(8, column.getPrecision()),
              5,
              new ThriftStruct().i32(1, column.getScale()).i32(2, column.getPrecision()));
      case DATE -> annotated(element.i32(6, 6), 6, new ThriftStruct());
      case TIME -> annotated(element, 7, micros(false));
      case TIMESTAMP -> annotated(element, 8, micros(false));
      case TIMESTAMPTZ -> annotated(element.i32(6, 10), 8, micros(true));
      case TINYINT -> annotated(element.i32(6, 15), 10, signed(Byte.SIZE));
      case SMALLINT -> annotated(element.i32(6, 16), 10, signed(Short.SIZE));
      case UUID -> annotated(element, 14, new ThriftStruct());
      default -> element;
    };
  }

  private static ThriftStruct annotated(
      ThriftStruct element, int logicalType, ThriftStruct detail) {
    return element.struct(10, new ThriftStruct().struct(logicalType, detail));
  }

  private static ThriftStruct micros(boolean inUtc) {
    return new ThriftStruct()
        .bool(1, inUtc)
        .struct(2, new ThriftStruct().struct(2, new ThriftStruct()));
  }

  private static ThriftStruct signed(int bits) {
    return new ThriftStruct().i8(1, bits).bool(2, true);
  }
}
