package example;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.deskfarm.engine.job.LocalJob;
import org.junit.jupiter.api.Test;

class LengthsTest {
  @Test
  void eachLineGivesItsLength() throws Exception {
    var result = LocalJob.of(Lengths.class).input("a.txt", "three\nab\n").run();
    assertEquals(List.of("2", "5"), result.lines());
  }
}
