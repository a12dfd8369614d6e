package org.deskfarm.query;

import static java.util.stream.Collectors.joining;

import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.format.wire.TypedColumn;

/** Makes the types of a query's columns, and spells them as DuckDB does. */
public final class SqlTypes {
  private SqlTypes() {}

  public static SqlType of(Kind kind) {
    return SqlType.newBuilder().setKind(kind).build();
  }

  /** The type in which a stored column is read. It must not be {@code UNSUPPORTED}. */
  public static SqlType of(TypedColumn stored) {
    return switch (stored.getType()) {
      case ColumnType.DECIMAL -> decimal(stored.getPrecision(), stored.getScale());
      case ColumnType.NO_VALUES -> of(Kind.VARCHAR);
      default -> of(Kind.valueOf(stored.getType().name()));
    };
  }

  public static SqlType decimal(int precision, int scale) {
    return of(Kind.DECIMAL).toBuilder().setPrecision(precision).setScale(scale).build();
  }

  public static SqlType listOf(SqlType element) {
    return of(Kind.LIST).toBuilder().addMembers(SqlColumn.newBuilder().setType(element)).build();
  }

  public static boolean isTuple(SqlType type) {
    return type.getKind() == Kind.STRUCT && type.getMembers(0).getName().isEmpty();
  }

  public static boolean holdsStruct(SqlType type) {
    return type.getKind() == Kind.STRUCT
        || type.getMembersList().stream().anyMatch(each -> holdsStruct(each.getType()));
  }

  static boolean holdsList(SqlType type) {
    return type.getKind() == Kind.LIST
        || type.getMembersList().stream().anyMatch(each -> holdsList(each.getType()));
  }

  public static String spell(SqlType type) {
    return switch (type.getKind()) {
      case DECIMAL -> "DECIMAL(" + type.getPrecision() + "," + type.getScale() + ")";
      case LIST ->
          type.getMap()
              ? type.getMembers(0).getType().getMembersList().stream()
                  .map(each -> spell(each.getType()))
                  .collect(joining(", ", "MAP(", ")"))
              : spell(type.getMembers(0).getType()) + "[]";
      case STRUCT ->
          type.getMembersList().stream()
              .map(SqlTypes::member)
              .collect(joining(", ", isTuple(type) ? "TUPLE(" : "STRUCT(", ")"));
      default -> type.getKind().name();
    };
  }

  private static String member(SqlColumn member) {
    String name = member.getName();
    return (name.isEmpty() ? "" : SqlText.identifier(name) + " ") + spell(member.getType());
  }
}
