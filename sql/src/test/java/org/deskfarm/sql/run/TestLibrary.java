package org.deskfarm.sql.run;

import java.io.IOException;
import java.io.UncheckedIOException;

/** This system's library, loaded once. */
public final class TestLibrary {
  public static final DuckDbLibrary DUCKDB = load();

  private TestLibrary() {}

  private static DuckDbLibrary load() {
    try {
      return DuckDbLibrary.load();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
