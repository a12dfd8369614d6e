package org.deskfarm.engine.output.parquet;

import java.util.Arrays;
import java.util.List;

/**
 * A struct in Thrift's compact protocol, as Parquet has its metadata. Fields are added in order.
 */
final class ThriftStruct {
  private static final int TRUE = 1;
  private static final int FALSE = 2;
  private static final int BYTE = 3;
  private static final int I32 = 5;
  private static final int I64 = 6;
  private static final int BINARY = 8;
  private static final int LIST = 9;
  private static final int STRUCT = 12;
  private static final int LONG_LIST = 15;

  private final PageBytes out = new PageBytes();
  private int lastField;

  ThriftStruct bool(int field, boolean value) {
    start(field, value ? TRUE : FALSE);
    return this;
  }

  ThriftStruct i8(int field, int value) {
    start(field, BYTE);
    out.add(value, 1);
    return this;
  }

  ThriftStruct i32(int field, int value) {
    start(field, I32);
    addSigned(value);
    return this;
  }

  ThriftStruct i64(int field, long value) {
    start(field, I64);
    addSigned(value);
    return this;
  }

  ThriftStruct binary(int field, byte[] value) {
    start(field, BINARY);
    addSized(value);
    return this;
  }

  ThriftStruct struct(int field, ThriftStruct value) {
    start(field, STRUCT);
    out.add(value.toBytes());
    return this;
  }

  ThriftStruct i32s(int field, int... values) {
    startList(field, I32, values.length);
    Arrays.stream(values).forEach(this::addSigned);
    return this;
  }

  ThriftStruct listOfOne(int field, byte[] value) {
    startList(field, BINARY, 1);
    addSized(value);
    return this;
  }

  ThriftStruct structs(int field, List<ThriftStruct> values) {
    startList(field, STRUCT, values.size());
    values.forEach(each -> out.add(each.toBytes()));
    return this;
  }

  /** It ends with a zero. */
  byte[] toBytes() {
    return Arrays.copyOf(out.toArray(), out.size() + 1);
  }

  /** No two neighbours that are written here are over 15 apart, so the short form does. */
  private void start(int field, int type) {
    out.add(((long) (field - lastField) << 4) | type, 1);
    lastField = field;
  }

  private void startList(int field, int type, int size) {
    start(field, LIST);
    out.add(((long) Math.min(size, LONG_LIST) << 4) | type, 1);
    if (size >= LONG_LIST) {
      out.addVarint(size);
    }
  }

  private void addSigned(long value) {
    out.addVarint((value << 1) ^ (value >> 63));
  }

  private void addSized(byte[] value) {
    out.addVarint(value.length);
    out.add(value);
  }
}
