package org.deskfarm.sql.run;

import java.net.URI;
import java.net.URL;
import java.nio.file.Path;

/** Where the build puts the native library of DuckDB's JDBC jar: beside our own code. */
public final class DuckDbFiles {
  private DuckDbFiles() {}

  public static Path folder() {
    URL code = DuckDbFiles.class.getProtectionDomain().getCodeSource().getLocation();
    return Path.of(URI.create(code.toString())).resolveSibling("duckdb");
  }

  static Path library() {
    String name = System.getProperty("os.name");
    String system =
        name.startsWith("Windows") ? "windows" : name.startsWith("Mac") ? "macos" : "linux";
    String processor = System.getProperty("os.arch").replace("aarch64", "arm64");
    return folder().resolve("libduckdb_java.so_" + system + "_" + processor);
  }
}
