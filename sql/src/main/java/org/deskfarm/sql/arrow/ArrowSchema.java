package org.deskfarm.sql.arrow;

import com.google.flatbuffers.FlatBufferBuilder;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Date;
import org.apache.arrow.flatbuf.DateUnit;
import org.apache.arrow.flatbuf.Decimal;
import org.apache.arrow.flatbuf.Endianness;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.FloatingPoint;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Interval;
import org.apache.arrow.flatbuf.IntervalUnit;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Precision;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Time;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.query.SqlTypes;

/** Gives columns the Arrow types that DuckDB gives them, and notes each one's type in SQL. */
record ArrowSchema(FlatBufferBuilder builder) {
  private static final int MOST_DIGITS = 38;
  private static final int DECIMAL_BITS = 128;

  private record ArrowType(byte kind, int details) {}

  /** Gives the schema's place in the builder. */
  int add(List<SqlColumn> columns) {
    return Schema.createSchema(builder, Endianness.Little, fields(columns, false), 0, 0);
  }

  private int fields(List<SqlColumn> columns, boolean ofList) {
    return Field.createChildrenVector(
        builder,
        IntStream.range(0, columns.size())
            .map(at -> field(columns.get(at), ofList ? "item" : "v" + (at + 1)))
            .toArray());
  }

  private int field(SqlColumn column, String defaultName) {
    SqlType type = column.getType();
    int name = builder.createString(column.getName().isEmpty() ? defaultName : column.getName());
    int members = fields(type.getMembersList(), type.getKind() == SqlType.Kind.LIST);
    int note =
        KeyValue.createKeyValue(
            builder, builder.createString("sql_type"), builder.createString(SqlTypes.spell(type)));
    int notes = Field.createCustomMetadataVector(builder, new int[] {note});
    ArrowType arrow = typeOf(type);
    return Field.createField(builder, name, true, arrow.kind, arrow.details, 0, members, notes);
  }

  private ArrowType typeOf(SqlType type) {
    return switch (type.getKind()) {
      case BOOLEAN -> plain(Type.Bool);
      case TINYINT -> whole(8, true);
      case SMALLINT -> whole(16, true);
      case INTEGER -> whole(32, true);
      case BIGINT -> whole(64, true);
      case UTINYINT -> whole(8, false);
      case USMALLINT -> whole(16, false);
      case UINTEGER -> whole(32, false);
      case UBIGINT -> whole(64, false);
      case HUGEINT -> decimal(MOST_DIGITS, 0);
      case DECIMAL -> decimal(type.getPrecision(), type.getScale());
      case FLOAT -> floating(Precision.SINGLE);
      case DOUBLE -> floating(Precision.DOUBLE);
      case DATE -> new ArrowType(Type.Date, Date.createDate(builder, DateUnit.DAY));
      case TIME -> new ArrowType(Type.Time, Time.createTime(builder, TimeUnit.MICROSECOND, 64));
      case TIMESTAMP -> timestamp(0);
      case TIMESTAMPTZ -> timestamp(builder.createString("UTC"));
      case INTERVAL ->
          new ArrowType(
              Type.Interval, Interval.createInterval(builder, IntervalUnit.MONTH_DAY_NANO));
      case UUID, VARCHAR -> plain(Type.Utf8);
      case BLOB -> plain(Type.Binary);
      case LIST -> plain(Type.List);
      case STRUCT -> plain(Type.Struct_);
      case UNRECOGNIZED -> throw new IllegalArgumentException("a type of no known kind");
    };
  }

  private ArrowType plain(byte kind) {
    builder.startTable(0);
    return new ArrowType(kind, builder.endTable());
  }

  private ArrowType whole(int bits, boolean signed) {
    return new ArrowType(Type.Int, Int.createInt(builder, bits, signed));
  }

  private ArrowType decimal(int precision, int scale) {
    return new ArrowType(
        Type.Decimal, Decimal.createDecimal(builder, precision, scale, DECIMAL_BITS));
  }

  private ArrowType floating(short precision) {
    return new ArrowType(Type.FloatingPoint, FloatingPoint.createFloatingPoint(builder, precision));
  }

  private ArrowType timestamp(int zone) {
    return new ArrowType(
        Type.Timestamp, Timestamp.createTimestamp(builder, TimeUnit.MICROSECOND, zone));
  }
}
