package org.deskfarm.lab.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;

class LostFileTest {
  @Test
  @KnownBug(
      slug = "audit_passes_over_lost_file",
      rank = Rank.FALSE_REPORT,
      summary = "`deskfarm audit` can exit 0 although one of its own files lost every copy.",
      failsWith = "Expecting actual not to be empty")
  void aReadThatFindsNoSoundCopyIsAViolation() {
    var history = new History();
    var lost =
        new IOException("/a can't be read now: its chunk at byte 0 has no sound copy on any PC");
    history.operations.add(new Operation(0, 0, 0, 1, new Call.Put("a", 1), Answer.DONE));
    history.operations.add(
        new Operation(
            0, 0, 2, 3, new Call.Get("a"), new Answer(Answer.Kind.FAILED, lost.toString())));

    assertThat(history.violations(true)).isNotEmpty();
  }
}
