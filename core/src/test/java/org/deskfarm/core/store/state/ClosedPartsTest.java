package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * {@link WhoReadsTest} follows files, and so can't see a name open as one file follows another.
 * Here /c/m is closed to someone, and random commands follow, none of which may open it to them.
 */
final class ClosedPartsTest {
  private static final List<String> HARMLESS =
      List.of(
          "put /c m/a m/b o/a",
          "put /c/m a",
          "put /c/m/a",
          "sync /c m/b o/b",
          "sync /c -m/a -m/b",
          "rm /c/m/a",
          "restore /c/m/a",
          "restore /c/m",
          "snapshot /c",
          "unsnapshot /c",
          "snapshot /c/m",
          "share /c bob",
          "share /c/o ann",
          "share /c/m dee",
          "unshare /c/m dee",
          "job /c/m/out /c/o",
          "empty /",
          "put /c m/a",
          "put /c/m x/a",
          "share /c/m/x dee");

  @ParameterizedTest
  @CsvSource({
    "dan, ann share /c/m dan;ann put /c o/a;ann put /c m/a;ann unshare /c/m dan;ann mv /c /bad;ann"
        + " restore /c, put /c o/a",
    "ann, it chown /c/m cy;cy unshare /c/m ann, put /c o/a",
    "bob, ann unshare /c/m bob, put /c o/a",
    "bob, ann put /c/m/a;ann unshare /c/m bob, put /c o/a",
    "bob, ann share /c/m bob;ann unshare /c/m bob, put /c o/a",
    "ann, it chown /c/m cy;cy unshare /c/m ann, share-write /c cy",
    "bob, ann chown /c/m bob;bob keep /c/m/s;ann rm /c/m;it empty /;bob kept /c/m/s;it unshare /c/m"
        + " bob, put /c o/a"
  })
  void aPartStaysClosedUntilItIsSharedOrRemoved(String outsider, String closing, String more) {
    List<String> commands = new ArrayList<>(HARMLESS);
    commands.add(more);
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      var store = new TypedStore();
      store.run("ann put /c m/a m/b o/a");
      store.run(closing.split(";"));
      List<String> history = new ArrayList<>();
      for (int step = 0; step < 30; step++) {
        String command =
            List.of("ann ", "it ", "cy ").get(random.nextInt(3))
                + commands.get(random.nextInt(commands.size()));
        if (store.refusal(command).isEmpty()) {
          history.add(command);
        }
        for (String part : List.of("/c/m", "/c@q/m", "/c/m@q")) {
          assertThat(List.of(part + "/a", part + "/b", part + "/out"))
              .as("what %s reads after %s", outsider, history)
              .noneMatch(path -> store.reads(outsider, path));
        }
      }
    }
  }
}
