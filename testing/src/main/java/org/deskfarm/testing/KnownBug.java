package org.deskfarm.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the right behaviour, and is expected to fail until a bug is fixed.
 *
 * <p>The test is reported as skipped whatever it does, since a race may not show and a cluster may
 * not start. Under {@code -DknownBugs=strict} it fails unless it shows the bug.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Tag("known-bug")
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
  /** The bug's name, which its file in journal/bugs takes once it is fixed. */
  String slug();

  Rank rank();

  /** One sentence in a user's words, for docs/known-issues.md. */
  String summary();

  /**
   * A regular expression to be found in the class and message of the failure, or of one of its
   * causes. A dot also matches a line break.
   */
  String failsWith();

  /** After this long, the test is interrupted and fails with "did not end within N s". */
  int seconds() default 60;
}
