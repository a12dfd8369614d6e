package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A column of --types may come late, but may not go. */
final class DeclaredColumnsIT extends InOwnFolders {
  private static final String TYPES = "--types=id BIGINT, paid BIGINT";
  private static final String SUM = "SELECT count(*), sum(paid) FROM '~/t'";

  @ParameterizedTest
  @ValueSource(strings = {"put", "sync"})
  void aDayThatHasRenamedOneIsRefused(String command) throws Exception {
    file("src/2026-01-01/a.csv", "id,note\n1,old\n");
    file("src/2026-01-02/a.csv", "id,paid\n2,20\n");
    file("src/2026-01-03/a.csv", "id,paid_amount\n3,300\n");
    file("src/2026-01-04/a.csv", "id,paid\n4,4000\n");
    assertThatThrownBy(() -> load(command))
        .hasMessageContaining("2026-01-03/a.csv lacks the column paid")
        .hasMessageNotContaining("2026-01-01");
    file("src/2026-01-03/a.csv", "id,paid\n3,300\n");
    load(command);
    assertAnswer(SUM, "4,4320");
  }

  @ParameterizedTest
  @CsvSource({
    "2026-01-01.csv,2026-01-02.csv",
    "jan.csv,feb.csv",
    "all.csv,all.csv",
    "2026-01-01/a.csv,2026-01-01/a.csv"
  })
  void soIsOneThatComesAloneAfterTheSourceHasDroppedTheRest(String first, String next)
      throws Exception {
    Path stored = file("src/" + first, "id,paid\n1,10\n");
    load("sync");
    Files.delete(stored);
    file("src/" + next, "id,paid_amount\n2,200\n");
    for (String types : List.of(TYPES, "--keep-options")) {
      assertThatThrownBy(
              () -> run("sync", local("src"), "~/t", "--settle=0s", "--keep-both", types))
          .hasMessageContaining("lacks the column paid");
    }
    assertAnswer(SUM, "1,10");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "put;2026-01-02/leeds.csv;id,amount;id,paid",
        "sync;2026-01-02/leeds.csv;id,amount;id,paid",
        "sync;2026-01-02/york.csv;id,paid_amount;id,paid",
        "sync;2026-01-02/york.csv;id,line,amount;id,line,paid"
      })
  void soIsOneFileOfADay(String command, String name, String bad, String good) throws Exception {
    String row = "\n1" + ",1".repeat(good.split(",", -1).length - 1) + "\n";
    file("src/2026-01-01/derby.csv", good + row);
    file("src/2026-01-01/leeds.csv", good + row);
    if (command.equals("sync")) {
      load(command);
    }
    file("src/2026-01-02/derby.csv", good + row);
    file("src/" + name, bad + row);
    assertThatThrownBy(() -> load(command)).hasMessageContaining(name + " lacks the column paid");
    file("src/" + name, good + row);
    load(command);
    assertAnswer(SUM, "4,4");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aTableThatIsMuchLikeAnotherMayLackIt(int since) throws Exception {
    for (int day = 1; day <= 3; day++) {
      file("src/2026-01-0" + day + "/claims.csv", "id,line,paid\n1,motor,10\n");
      if (day >= since) {
        file("src/2026-01-0" + day + "/premiums.csv", "id,line,premium\n1,motor,5\n");
      }
      if (day == 2 && since == 2) {
        run("sync", local("src"), "~/t", "--settle=0s");
        Files.move(local("src"), local("archived"));
      }
    }
    load("sync");
    assertAnswer("SELECT sum(paid) FROM '~/t'", "30");
  }

  @Test
  void otherTablesOfADayEmptyDaysAndCorrectionsOfOldFilesMayLackIt() throws Exception {
    file("src/agents.csv", "id,name\n7,Ann\n");
    file("src/2026-01-01/claims.csv", "id,note\n1,old\n");
    file("src/2026-01-02/agents.csv", "id,name\n7,Ann\n");
    file("src/2026-01-02/claims.csv", "id,paid\n2,20\n");
    file("src/2026-01-03/claims.csv", "id,note\n");
    load("sync");
    file("src/agents.csv", "id,name\n7,Anne\n");
    file("src/2026-01-01/claims.csv", "id,note\n1,older\n");
    file("src/2026-01-02/agents.csv", "id,name\n7,Anne\n");
    load("sync");
    assertAnswer("SELECT count(*) FROM '~/t' WHERE name = 'Anne' OR note = 'older'", "3");
  }

  private void load(String command) {
    run(
        command,
        local("src"),
        "~/t",
        TYPES,
        command.equals("sync") ? new String[] {"--settle=0s"} : new String[0]);
  }
}
