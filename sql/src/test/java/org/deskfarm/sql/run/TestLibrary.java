package org.deskfarm.sql.run;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** This system's library, out of DuckDB's JDBC jar. */
public final class TestLibrary {
  public static final DuckDbLibrary DUCKDB = load();

  private TestLibrary() {}

  private static DuckDbLibrary load() {
    String system = System.getProperty("os.name").startsWith("Mac") ? "macos" : "linux";
    String name =
        "/libduckdb_java.so_"
            + system
            + "_"
            + System.getProperty("os.arch").replace("aarch64", "arm64");
    try (InputStream in = TestLibrary.class.getResourceAsStream(name)) {
      Path file = Files.createTempFile("duckdb", ".so");
      try {
        Files.copy(in, file, StandardCopyOption.REPLACE_EXISTING);
        return new DuckDbLibrary(file);
      } finally {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
