package org.deskfarm.sql.run;

/** A statement failed. The message is DuckDB's, and the database can still be used. */
public final class DuckDbException extends IllegalArgumentException {
  DuckDbException(String message) {
    super(message);
  }

  /** If so, the same fragment may succeed on fewer rows. */
  public boolean isOutOfMemory() {
    return String.valueOf(getMessage()).startsWith("Out of Memory Error");
  }
}
