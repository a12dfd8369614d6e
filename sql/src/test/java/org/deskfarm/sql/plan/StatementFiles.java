package org.deskfarm.sql.plan;

import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.deskfarm.testing.TpcTexts;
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
    return TpcTexts.resource("/org/deskfarm/sql/plan/" + resource);
  }
}
