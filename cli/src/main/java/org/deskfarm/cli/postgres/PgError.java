package org.deskfarm.cli.postgres;

import java.io.IOException;
import java.io.InterruptedIOException;
import org.deskfarm.cli.text.Causes;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.sql.plan.RefusedStatementException;

/** What a client is told of a failure, with its SQLSTATE. */
final class PgError extends RuntimeException {
  static final String BAD_VALUE = "22000";
  static final String BAD_STATEMENT = "42000";
  static final String UNKNOWN_NAME = "26000";
  static final String UNSUPPORTED = "0A000";
  static final String READ_ONLY = "25006";
  static final String BAD_PASSWORD = "28P01";
  static final String BAD_MESSAGE = "08P01";
  static final String TOO_MANY = "53300";

  /** PostgreSQL's words, which drivers know. */
  static final String OTHER_COLUMNS = "cached plan must not change result type";

  private static final long serialVersionUID = 1;

  final String state;

  PgError(String state, String message) {
    super(message);
    this.state = state;
  }

  static PgError cancelled() {
    return new PgError("57014", "canceling statement due to user request");
  }

  static PgError of(Throwable failure) {
    return switch (failure) {
      case PgError error -> error;
      case InterruptedException _, InterruptedIOException _ -> cancelled();
      case RefusedStatementException e ->
          new PgError(BAD_STATEMENT, String.valueOf(e.getMessage()));
      case Refused e ->
          new PgError(
              switch (e.reason()) {
                case FORBIDDEN -> "42501";
                case NOT_FOUND -> "42P01";
                case UNAVAILABLE -> "53000";
                default -> BAD_STATEMENT;
              },
              e.toMessage().getMessage());
      case Unreachable e -> new PgError("58000", Causes.of(e));
      case IOException e -> new PgError(BAD_VALUE, Causes.of(e));
      default -> new PgError("XX000", failure.toString());
    };
  }

  /** Nothing that the client sends after it can be trusted. */
  boolean isFatal() {
    return state.equals(BAD_MESSAGE) || state.equals(BAD_PASSWORD) || state.equals(TOO_MANY);
  }
}
