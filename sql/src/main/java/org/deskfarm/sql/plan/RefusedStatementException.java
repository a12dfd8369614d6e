package org.deskfarm.sql.plan;

/**
 * The statement is wrong, or its answer on many PCs might not be DuckDB's. The message is for the
 * user.
 */
public final class RefusedStatementException extends IllegalArgumentException {
  public RefusedStatementException(String message) {
    super(message);
  }

  static RefusedStatementException unsupported(String what) {
    return new RefusedStatementException("A query can't use " + what + ".");
  }
}
