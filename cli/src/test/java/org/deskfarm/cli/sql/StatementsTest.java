package org.deskfarm.cli.sql;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.OutputStream;
import org.deskfarm.cli.text.Terminal;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.SubmitJob;
import org.junit.jupiter.api.Test;

final class StatementsTest {
  /** Only a refusal that isn't midway is handed to the office's release. */
  @Test
  void aSwitchMidwayLetsTheCommandBeginAgain() {
    var terminal =
        new Terminal(OutputStream.nullOutputStream(), OutputStream.nullOutputStream(), false);
    Refusal atOnce = Refusal.newBuilder().setOfficeRelease("9.0.0").build();
    Statements.Work<Integer> switched =
        _ -> {
          throw new Refused(atOnce.toBuilder().setMidway(true).build());
        };
    assertThatThrownBy(
            () -> Statements.run(terminal, null, SubmitJob.getDefaultInstance(), switched))
        .matches(thrown -> ((Refused) thrown).toMessage().equals(atOnce));
  }
}
