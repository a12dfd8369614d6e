package org.deskfarm.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.TestExecutionResult.Status;
import org.junit.platform.testkit.engine.EngineTestKit;

class KnownBugTest {
  /** What the sample does. */
  enum Act {
    SHOW,
    SHOW_IN_A_CAUSE,
    RUN_OUT_OF_MEMORY,
    HANG,
    PASS,
    FAIL_OTHERWISE,
    FAIL_TO_SET_UP,
    FAIL_TO_TIDY,
    LACK_A_TOOL
  }

  private static volatile Act act = Act.PASS;

  @ParameterizedTest
  @CsvSource({
    "SHOW,              ABORTED, 'Expected failure, known bug sums: Sums are wrong.'",
    "SHOW_IN_A_CAUSE,   ABORTED, Expected failure",
    "RUN_OUT_OF_MEMORY, ABORTED, Expected failure",
    "HANG,              ABORTED, Expected failure",
    "LACK_A_TOOL,       ABORTED, no abacus",
    "PASS,              FAILED,  sums did not show",
    "FAIL_OTHERWISE,    FAILED,  its test failed with java.lang.IllegalStateException: no port",
    "FAIL_TO_SET_UP,    FAILED,  set-up failed with java.lang.IllegalStateException: no port",
    "FAIL_TO_TIDY,      FAILED,  Expected failure"
  })
  void isSkippedWithItsReasonAndOnlyASurpriseFailsAStrictRun(Act next, Status strict, String why) {
    act = next;
    TestExecutionResult ordinary = run("");
    assertThat(ordinary.getStatus()).isEqualTo(Status.ABORTED);
    assertThat(ordinary.getThrowable().orElseThrow()).hasMessageContaining(why);
    assertThat(run("strict").getStatus()).isEqualTo(strict);
  }

  private static TestExecutionResult run(String mode) {
    return EngineTestKit.engine("junit-jupiter")
        .configurationParameter("knownBugs", mode)
        .selectors(selectClass(act == Act.HANG ? Hanging.class : Sample.class))
        .execute()
        .testEvents()
        .finished()
        .list()
        .get(0)
        .getRequiredPayload(TestExecutionResult.class);
  }

  static class Sample {
    @BeforeEach
    void setUp() {
      failIf(Act.FAIL_TO_SET_UP);
    }

    @AfterEach
    void tidy() {
      failIf(Act.FAIL_TO_TIDY);
    }

    @Test
    @KnownBug(
        slug = "sums",
        rank = Rank.WRONG_ANSWER,
        summary = "Sums are wrong.",
        failsWith = "expected: 4.*but was: 5|OutOfMemoryError")
    void adds() {
      failIf(Act.FAIL_OTHERWISE);
      switch (act) {
        case PASS -> {}
        case LACK_A_TOOL -> abort("no abacus");
        case RUN_OUT_OF_MEMORY -> throw new OutOfMemoryError();
        case SHOW_IN_A_CAUSE ->
            throw new IllegalStateException("failed", new AssertionError("expected: 4 but was: 5"));
        default -> assertThat(5).isEqualTo(4);
      }
    }

    private static void failIf(Act step) {
      if (act == step) {
        throw new IllegalStateException("no port");
      }
    }
  }

  static class Hanging {
    @Test
    @KnownBug(
        slug = "waits",
        rank = Rank.HANG_OR_CRASH,
        summary = "It waits for ever.",
        failsWith = "did not end within 1 s",
        seconds = 1)
    void ends() {
      new Semaphore(0).acquireUninterruptibly();
    }
  }
}
