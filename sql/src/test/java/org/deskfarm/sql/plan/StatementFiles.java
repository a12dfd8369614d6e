package org.deskfarm.sql.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;

/** Statements in a resource, each after a comment that names it. */
final class StatementFiles {
  private StatementFiles() {}

  static Stream<Named<String>> named(String resource) {
    return Pattern.compile("(?m)^-- ")
        .splitAsStream(text(resource))
        .skip(1)
        .map(
            each ->
                Named.of(
                    each.lines().findFirst().orElseThrow(),
                    each.substring(each.indexOf('\n')).strip()));
  }

  static String text(String resource) {
    try (InputStream in = StatementFiles.class.getResourceAsStream(resource)) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
