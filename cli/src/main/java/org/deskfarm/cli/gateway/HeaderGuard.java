package org.deskfarm.cli.gateway;

import org.deskfarm.format.wire.Entry;
import org.jspecify.annotations.Nullable;

/**
 * A blank line that Arrow's clients see as a last file in an output with named columns. A reader of
 * the folder who gave the names finds no row in it. One who gave none would take each part's first
 * row for them, and fails on this file, whose name is the message. The two send the same requests.
 * See journal/gateway-tables.md.
 */
final class HeaderGuard {
  static final String NAME = "the-parts-have-no-header--give-column-names-or-read-.tables";
  static final byte CONTENT = '\n';

  private HeaderGuard() {}

  /** pyarrow and R's arrow. DuckDB and polars would fail on it even when given the names. */
  static boolean isShownTo(S3Request request) {
    return request.header("User-Agent").startsWith("aws-sdk-cpp/");
  }

  /** The folder ends in a slash. */
  static Entry in(String folder) {
    return Entry.newBuilder().setPath(folder + NAME).setSize(1).build();
  }

  /** Null if the path is not a guard's. */
  static @Nullable String folderOf(String path) {
    return path.endsWith("/" + NAME) ? path.substring(0, path.length() - NAME.length()) : null;
  }
}
