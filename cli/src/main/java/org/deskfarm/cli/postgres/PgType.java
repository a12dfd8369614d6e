package org.deskfarm.cli.postgres;

import java.util.Arrays;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SqlType.Kind;

/** PostgreSQL's types, as far as DuckDB's values have one. Any other value is given as text. */
enum PgType {
  BOOL(16, 1, "boolean", Kind.BOOLEAN),
  BYTEA(17, -1, "bytea", Kind.BLOB),
  INT8(20, 8, "bigint", Kind.BIGINT),
  INT2(21, 2, "smallint", Kind.SMALLINT),
  INT4(23, 4, "integer", Kind.INTEGER),
  TEXT(25, -1, "text", Kind.VARCHAR),
  FLOAT4(700, 4, "real", Kind.FLOAT),
  FLOAT8(701, 8, "double precision", Kind.DOUBLE),
  DATE(1082, 4, "date", Kind.DATE),
  TIME(1083, 8, "time without time zone", Kind.TIME),
  TIMESTAMP(1114, 8, "timestamp without time zone", Kind.TIMESTAMP),
  TIMESTAMPTZ(1184, 8, "timestamp with time zone", Kind.TIMESTAMPTZ),
  INTERVAL(1186, 16, "interval", Kind.INTERVAL),
  NUMERIC(1700, -1, "numeric", Kind.DECIMAL),
  UUID(2950, 16, "uuid", Kind.UUID);

  final int oid;
  final int bytes;
  final String spelling;
  final Kind kind;

  PgType(int oid, int bytes, String spelling, Kind kind) {
    this.oid = oid;
    this.bytes = bytes;
    this.spelling = spelling;
    this.kind = kind;
  }

  static PgType of(SqlType type) {
    return switch (type.getKind()) {
      case TINYINT, UTINYINT -> INT2;
      case USMALLINT -> INT4;
      case UINTEGER -> INT8;
      case HUGEINT, UBIGINT -> NUMERIC;
      default ->
          Arrays.stream(values())
              .filter(each -> each.kind == type.getKind())
              .findAny()
              .orElse(TEXT);
    };
  }

  static PgType withOid(int oid) {
    return Arrays.stream(values()).filter(each -> each.oid == oid).findAny().orElse(TEXT);
  }

  /** A decimal's digits, as PostgreSQL packs them; -1 for any other type. */
  static int modifier(SqlType type) {
    return type.getKind() == Kind.DECIMAL ? (type.getPrecision() << 16 | type.getScale()) + 4 : -1;
  }
}
