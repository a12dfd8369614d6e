package org.deskfarm.cli.postgres;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.SqlTypes;
import org.jspecify.annotations.Nullable;

/**
 * What a client has been told of one statement's columns. It names, decodes and rounds later rows
 * by that, so no row is sent that doesn't fit it.
 */
final class PgPromise {
  private final boolean anyDecimals;
  private @Nullable List<SqlColumn> told;

  /** A client that had the statement itself described may pass over what it hears of a portal. */
  private boolean fixed;

  /**
   * @param anyDecimals the values of its parameters may give a decimal more places
   */
  PgPromise(boolean anyDecimals) {
    this.anyDecimals = anyDecimals;
  }

  /** What to say of the statement itself. */
  List<SqlColumn> fix(List<SqlColumn> columns) {
    fixed = false;
    List<SqlColumn> said = tell(columns);
    fixed = true;
    return said;
  }

  /** What to say of one run. */
  List<SqlColumn> tell(List<SqlColumn> columns) {
    if (fixed) {
      return keep(columns);
    }
    told = columns.stream().map(this::loosened).toList();
    return told;
  }

  /** The columns by which to send a run of which the client has asked nothing. */
  List<SqlColumn> keep(List<SqlColumn> columns) {
    List<SqlColumn> promised = told;
    if (promised == null) {
      return tell(columns);
    } else if (promised.size() != columns.size()
        || !IntStream.range(0, columns.size())
            .allMatch(at -> fits(columns.get(at), promised.get(at)))) {
      throw new PgError(PgError.UNSUPPORTED, PgError.OTHER_COLUMNS);
    }
    return promised;
  }

  /** A HUGEINT is described as a NUMERIC of any size. */
  private SqlColumn loosened(SqlColumn column) {
    return anyDecimals && column.getType().getKind() == Kind.DECIMAL
        ? column.toBuilder().setType(SqlTypes.of(Kind.HUGEINT)).build()
        : column;
  }

  private static boolean fits(SqlColumn given, SqlColumn promised) {
    PgType type = PgType.of(given.getType());
    PgType wanted = PgType.of(promised.getType());
    int modifier = PgType.modifier(promised.getType());
    // A number with no decimals is bound as a whole number, and is spelled the same.
    boolean anyNumber = wanted == PgType.NUMERIC && modifier < 0;
    return given.getName().equals(promised.getName())
        && (anyNumber
            ? Set.of(PgType.INT2, PgType.INT4, PgType.INT8, PgType.NUMERIC).contains(type)
            : type == wanted && PgType.modifier(given.getType()) == modifier);
  }
}
