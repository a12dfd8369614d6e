package org.deskfarm.sql.run;

import org.deskfarm.sql.TextDatabase;

/** A statement failed. The message is DuckDB's, and the database can still be used. */
public final class DuckDbException extends IllegalArgumentException {
  DuckDbException(String message) {
    super(message);
  }

  /** The message less the line that it quotes, which is of a fragment and not the user's. */
  public String withoutStatement() {
    return TextDatabase.withoutStatement(String.valueOf(getMessage()));
  }

  /** If so, the same fragment may succeed on fewer rows. */
  public boolean isOutOfMemory() {
    return String.valueOf(getMessage()).startsWith("Out of Memory Error");
  }
}
