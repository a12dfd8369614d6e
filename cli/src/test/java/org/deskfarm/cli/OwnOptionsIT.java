package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A day that was synced with options of its own keeps them. */
final class OwnOptionsIT extends InOwnFolders {
  private static final String BRITISH = "--date-format=dd/MM/yyyy";
  private static final String AMERICAN = "--date-format=MM/dd/yyyy";

  @Test
  void aDayKeepsTheOptionsThatItWasGivenAlone() throws Exception {
    file("export/2023-03-01/claims.csv", "loss_date,paid\n01/03/2023,640\n");
    sync("--date-format=dd/MM/yyyy");
    Path day = file("export/2023-03-02/claims.csv", "loss_date,paid\n03/02/2023,85\n").getParent();
    run("sync", day, "~/t/2023-03-02", "--settle=0s", "--date-format=MM/dd/yyyy");
    file("export/2023-03-04/claims.csv", "loss_date,paid\n04/03/2023,5\n");

    assertThatThrownBy(() -> sync("--date-format=dd/MM/yyyy")).hasMessageContaining("MM/dd/yyyy");
    assertAnswer("SELECT sum(paid) FROM '~/t' WHERE month(loss_date) = 3", "730");
    sync("--date-format=dd/MM/yyyy", "--drop-options");
    assertAnswer("SELECT sum(paid) FROM '~/t' WHERE month(loss_date) = 3", "645");
  }

  @Test
  void alsoIfTheSyncGainsAnOptionOrTheDayANewName() throws Exception {
    file("export/2023-03-01/claims.csv", "loss_date,paid\n01/03/2023,640\n");
    sync("--date-format=dd/MM/yyyy");
    Path own = file("export/2023-03-02/claims.csv", "loss_date,paid\n03/02/2023,85\n");
    run("sync", own.getParent(), "~/t/2023-03-02", "--settle=0s", "--date-format=MM/dd/yyyy");

    Path renamed = Files.move(own, own.resolveSibling("signed.csv"));
    assertThatThrownBy(() -> sync("--date-format=dd/MM/yyyy", "--delete"))
        .hasMessageContaining("MM/dd/yyyy");
    Files.move(renamed, own);
    assertThatThrownBy(() -> sync("--date-format=dd/MM/yyyy", "--null=NA"))
        .hasMessageContaining("MM/dd/yyyy");
    assertAnswer("SELECT sum(paid) FROM '~/t' WHERE month(loss_date) = 3", "725");
  }

  @Test
  void aFoldersOptionsMayBeCorrectedInParts() throws Exception {
    for (int day = 1; day <= 4; day++) {
      file("export/2023-03-0" + day + ".csv", "loss_date,paid\n03/0" + day + "/2023,5\n");
    }
    sync("--date-format=dd/MM/yyyy");
    sync("--date-format=MM/dd/yyyy", "--part=1/2");
    sync("--date-format=MM/dd/yyyy", "--part=2/2");
    assertAnswer("SELECT sum(paid) FROM '~/t' WHERE month(loss_date) = 3", "20");
  }

  @Test
  void evenIfEachPartHasOneDay() throws Exception {
    exportLosses(1, 2);
    sync(BRITISH);
    sync(AMERICAN, "--part=1/2");
    sync(AMERICAN, "--part=2/2");
    assertAnswer("SELECT count(*) FROM '~/t' WHERE month(loss_date) = 3", "2");
  }

  @Test
  void aPartWhoseDaysAllHaveTheirOwnOptionsIsNoCorrection() throws Exception {
    exportLosses(1, 2, 3, 4);
    sync(BRITISH);
    syncAlone(2, AMERICAN);
    syncAlone(4, AMERICAN);
    for (String part : List.of("--part=1/2", "--part=2/2")) {
      rightOrRefused("options of its own", () -> sync(BRITISH, part));
    }
    assertAnswer("SELECT count(*) FROM '~/t' WHERE month(loss_date) = 3", "2");
  }

  @Test
  void aDayKeepsItsOptionsThoughNoOtherHasTheGivenOnesYet() throws Exception {
    exportLosses(1, 2);
    syncAlone(2, AMERICAN);
    assertThatThrownBy(() -> sync(BRITISH)).hasMessageContaining("options of its own");
    assertAnswer("SELECT count(*) FROM '~/t' WHERE month(loss_date) = 3", "1");
  }

  @Test
  void aDayKeepsItsTypeWhenTheListGrows() throws Exception {
    exportLosses(1, 2);
    sync("--types=paid BIGINT");
    syncAlone(2, "--types=paid DOUBLE");
    // Its stamp then tells nothing.
    exportLosses(2);
    assertThatThrownBy(() -> sync("--types=paid BIGINT, loss_date VARCHAR"))
        .hasMessageContaining("options of its own");
  }

  @Test
  void aDayThatWasAllOfTheSourceKeepsItsOptions() throws Exception {
    exportLosses(1);
    sync(BRITISH);
    Files.move(local("export"), local("loaded"));
    exportLosses(2);
    sync(AMERICAN);
    assertThatThrownBy(() -> sync(BRITISH)).hasMessageContaining("options of its own");
  }

  @Test
  void anUndatedFolderKeepsItsOptionsUnderANewName() throws Exception {
    exportLosses(1);
    sync(BRITISH);
    Path own = file("export/ohio/claims.csv", "loss_date,paid\n03/04/2023,5\n");
    run("sync", own.getParent(), "~/t/ohio", "--settle=0s", AMERICAN);
    Files.move(own, own.resolveSibling("signed.csv"));
    assertThatThrownBy(() -> sync(BRITISH, "--delete", "--together=none"))
        .hasMessageContaining("options of its own");
    assertAnswer("SELECT month(loss_date) FROM '~/t' ORDER BY 1", "3; 4");
  }

  private void exportLosses(int... days) throws IOException {
    for (int day : days) {
      file("export/2023-03-0" + day + "/claims.csv", "loss_date,paid\n03/04/2023," + day + "\n");
    }
  }

  private void syncAlone(int day, String option) {
    run("sync", local("export/2023-03-0" + day), "~/t/2023-03-0" + day, "--settle=0s", option);
  }

  private void sync(String... options) {
    run("sync", local("export"), "~/t", "--settle=0s", options);
  }
}
