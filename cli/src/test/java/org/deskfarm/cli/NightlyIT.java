package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The script that docs/nightly.md prints, through the days that go wrong. */
final class NightlyIT {
  private static final String FIRST = "2026-05-01";
  private static final String SECOND = "2026-05-02";
  private static final String THIRD = "2026-05-03";
  private static final String FOURTH = "2026-05-04";

  @TempDir Path folder;

  @Test
  void everyDayGetsItsOwnTotalsOfTheLatestFiles() throws Exception {
    Path root = Deskfarm.LAUNCHER.resolveSibling(".");
    String page = Files.readString(root.resolve("docs/nightly.md"));
    Samples.text(folder.resolve("nightly.sh"), page.split("```sh\n|\n```", -1)[1] + "\n");
    try (Farm farm = Farm.start(folder, 3)) {
      var environment =
          Map.of(
              "PATH", root + ":" + System.getenv("PATH"),
              "DESKFARM_PROFILE", farm.profile().toString(),
              "RISK_DATA", folder.toString());
      pay(FIRST, 1);
      assertThat(paidBy(FIRST, environment)).isEqualTo(1);
      assertThat(paidBy(FIRST, environment)).isEqualTo(1);
      assertThat(farm.ok("job", "list", "--json").json().getAsJsonArray()).hasSize(1);

      pay(FIRST, 2);
      assertThat(paidBy(FIRST, environment)).as("after a correction").isEqualTo(2);

      pay(SECOND, 10);
      assertThat(paidBy(SECOND, environment)).isEqualTo(12);
      Files.delete(result(FIRST));
      assertThat(paidBy(FIRST, environment)).as("an earlier day, fetched again").isEqualTo(2);

      Files.createDirectories(folder.resolve("claims").resolve(THIRD));
      assertThat(run(THIRD, environment).expect(1).err()).contains("no claims for " + THIRD);
      assertThat(result(THIRD)).doesNotExist();
      pay(THIRD, 100);
      pay(FOURTH, 1_000);
      pay(FIRST, 3);
      assertThat(paidBy(FOURTH, environment))
          .as("with a late day and a correction")
          .isEqualTo(1_113);
      assertThat(paidBy(THIRD, environment)).isEqualTo(113);
    }
  }

  private void pay(String day, int cents) throws Exception {
    Samples.text(
        folder.resolve("claims").resolve(day).resolve("claims.csv"),
        "txn_id,policy_id,claim_id,loss_date,txn_date,paid_cents,reserve_cents,note\n"
            + "%d,P0000000001,1,2026-04-01,%s,%d,0,\n".formatted(cents, day, cents));
  }

  private long paidBy(String day, Map<String, String> environment) throws Exception {
    run(day, environment).expect(0);
    return Long.parseLong(Files.readAllLines(result(day)).get(1).split(",", -1)[4]);
  }

  private Deskfarm.Result run(String day, Map<String, String> environment) throws Exception {
    return new Deskfarm(Path.of("/bin/sh"), folder, environment, "nightly.sh", day).await();
  }

  private Path result(String day) {
    return folder.resolve("risk-" + day + ".csv");
  }
}
