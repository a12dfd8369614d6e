package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.Progress;
import org.deskfarm.client.put.Links;
import org.deskfarm.client.sync.LocalFolder;
import org.deskfarm.client.sync.SyncOptions;
import org.deskfarm.client.sync.SyncRun;
import org.deskfarm.core.env.Refused;
import org.junit.jupiter.api.Test;

/** Each day that {@code sync} stores is one whole export of it. */
final class WholeDaysIT extends InOwnFolders {
  private static final String ROW = "policy,premium\nP1,640\n";

  @Test
  void aSyncThatIsOvertakenDoesNotMixItsDayWithTheOther() throws Exception {
    file("early/2023-03-01/fire.csv", ROW + "P2,85\n");
    file("export/2023-03-01/fire.csv", ROW);
    file("export/2023-03-01/hail.csv", "policy,premium\nP2,85\n");
    try (Cluster client = farm.connect()) {
      SyncRun early = listed(client, "early");
      sync("--delete");
      assertThatThrownBy(() -> early.run(Progress.IGNORED, _ -> {}))
          .hasMessageContaining("changed in the store meanwhile");
    }
    assertAnswer("SELECT policy FROM '~/t/2023-03-01' ORDER BY 1", "P1; P2");
  }

  @Test
  void oldDaysSettleAsNewOnesDo() throws Exception {
    exportDays("fire", 1);
    exportDays("hail", 1);
    sync();
    exportDays("fire", 2);
    try (Cluster client = farm.connect()) {
      SyncRun settling = listed(client, "export");
      exportDays("hail", 2);
      assertThat(settling.run(Progress.IGNORED, _ -> {}).stored).isZero();
    }
    assertAnswer(
        "SELECT day FROM '~/t' GROUP BY 1 HAVING count(DISTINCT edition) > 1 ORDER BY 1", "");
  }

  @Test
  void aFolderThatCannotBeReadHoldsBackTheDaysThatItMayHave() throws Exception {
    exportWithMountedBranch(1);
    sync();
    exportWithMountedBranch(2);
    Files.move(local("mount"), local("unmounted"));
    assertThatThrownBy(() -> sync()).isInstanceOf(Refusal.class).hasMessageContaining("derby");
    assertAnswer("SELECT count(*) FROM '~/t'", "2");
  }

  @Test
  void everyPartReportsAFolderThatItCannotRead() throws Exception {
    exportWithMountedBranch(8);
    Files.move(local("mount"), local("unmounted"));
    for (String part : List.of("--part=1/2", "--part=2/2")) {
      assertThatThrownBy(() -> sync(part))
          .isInstanceOf(Refusal.class)
          .hasMessageContaining("derby");
    }
    rightOrRefused("/t", () -> assertThat(run("ls", "~/t/bath")).doesNotContain(".csv"));
  }

  @Test
  void aDayWithATemporaryFolderStaysAsItWas() throws Exception {
    for (int day = 1; day <= 2; day++) {
      for (int part = 0; part < 3; part++) {
        file(
            "export/2023-03-0%d/part-%d.csv".formatted(day, part),
            "day,premium\n" + day + ",640\n");
      }
    }
    sync("--delete");
    Files.move(local("export/2023-03-02"), local("overwritten"));
    file("export/2023-03-02/_temporary/0/task_0/part-0.csv", "");
    file("export/2023-03-03/_temporary/0/task_1/part-1.csv", "");
    file("export/2023-03-03/part-0.csv", "day,premium\n3,640\n");
    rightOrRefused("_temporary", () -> sync("--delete"));
    assertAnswer("SELECT day, count(*) FROM '~/t' GROUP BY 1 ORDER BY 1", "1,3; 2,3");
  }

  @Test
  void aWriterIsFoundBehindALink() throws Exception {
    Path target = file("spool/extract-17.csv", ROW + "P2,85\n");
    Files.createSymbolicLink(
        Files.createDirectories(local("export/2023-03-01")).resolve("policies.csv"), target);
    sync();
    Process writer = new ProcessBuilder("cat").redirectOutput(target.toFile()).start();
    try (OutputStream rows = writer.getOutputStream()) {
      rows.write(ROW.getBytes(UTF_8));
      rows.flush();
      Farm.eventually("the first row is written", () -> Files.size(target) == ROW.length());
      rightOrRefused("policies.csv", () -> sync());
    }
    assertAnswer("SELECT count(*) FROM '~/t'", "2");
  }

  @Test
  void aFileThatIsRenamedWithinItsDayIsStoredOnce() throws Exception {
    Path draft = file("export/draft-2023-03-01.csv", ROW);
    sync();
    // The same bytes on another day are no renaming.
    file("export/draft-2023-03-02.csv", ROW);
    sync();
    Files.move(draft, local("export/signed-2023-03-01.csv"));
    rightOrRefused("2023-03-01.csv", () -> sync());
    assertAnswer("SELECT count(*) FROM '~/t'", "2");
  }

  @Test
  void soIsOneThatIsCorrectedTooUnlessBothCount() throws Exception {
    Path old = file("export/2023-03-01/claims.csv", ROW);
    Path draft = file("export/2023-03-02/claims.csv", ROW);
    sync();
    Files.delete(old);
    Files.delete(draft);
    file("export/2023-03-02/claims_v2.csv", "policy,premium\nP1,650\n");
    file("export/2023-03-03/claims.csv", ROW);

    assertThatThrownBy(() -> sync()).hasMessageContainingAll("claims_v2.csv", "--keep-both");
    assertAnswer("SELECT count(*), sum(premium) FROM '~/t'", "3,1920");
    sync("--keep-both");
    assertAnswer("SELECT count(*), sum(premium) FROM '~/t'", "4,2570");
    sync("--verify");
  }

  @Test
  void anUndatedFileThatOnlyAPutStoredIsNotDoubled() throws Exception {
    Path rates = file("export/rates.csv", ROW);
    run("put", rates, "~/t/rates.csv");
    Files.delete(rates);
    file("export/rates_v2.csv", "policy,premium\nP1,650\n");

    assertThatThrownBy(() -> sync()).hasMessageContainingAll("rates.csv", "--keep-both");
    assertAnswer("SELECT count(*), sum(premium) FROM '~/t'", "1,640");
  }

  @Test
  void anUndatedFileCountsAsLackingUnlessAJobWroteIt() throws Exception {
    Path rates = file("export/rates.csv", ROW);
    sync();
    run("stream", "--mapper=cat", "--reducers=0", "--input=~/t/rates.csv", "--output=~/t/report");
    file("export/may.csv", "policy,premium\nP3,7\n");
    sync();
    Files.delete(rates);
    file("export/rates_v2.csv", "policy,premium\nP1,650\n");

    assertThatThrownBy(() -> sync()).hasMessageContainingAll("rates.csv", "--keep-both");
  }

  @Test
  void aDayThatIsWrittenAgainInFewerPartsIsNotDoubled() throws Exception {
    file("export/2023-03-01/part-0.csv", ROW);
    Path second = file("export/2023-03-01/part-1.csv", "policy,premium\nP2,85\n");
    sync();
    Files.delete(second);
    sync();
    file("export/2023-03-01/part-0.csv", ROW + "P2,85\n");

    assertThatThrownBy(() -> sync()).hasMessageContaining("part-1.csv");
    assertAnswer("SELECT count(*) FROM '~/t'", "2");
  }

  @Test
  void aFileThatIsGivenItsDateIsStoredOnce() throws Exception {
    Path current = file("export/current.csv", ROW);
    sync("--whole-days");
    Files.move(current, local("export/2023-03-01.csv"));
    assertThatThrownBy(() -> sync("--whole-days")).hasMessageContaining("has just the bytes of");
    assertAnswer("SELECT count(*) FROM '~/t'", "1");
    sync("--delete");
    assertThat(run("ls", "~/t")).contains("2023-03-01.csv").doesNotContain("current");
  }

  @Test
  void aRenameIsCaughtThoughEachFileIsAStep() throws Exception {
    Path draft = file("export/draft-2023-03-01.csv", ROW);
    sync("--together=none");
    Files.move(draft, local("export/signed-2023-03-01.csv"));
    file("export/signed-2023-03-02.csv", ROW);
    assertThatThrownBy(() -> sync("--together=none")).hasMessageContaining("has just the bytes of");
    assertAnswer("SELECT count(*) FROM '~/t'", "2");
  }

  @Test
  void aRowThatStopsAfterAQuotedFieldIsNotJustShort() throws Exception {
    String rows = "policy,holder,premium\n" + "P1,\"Lee, Ann\",640\n".repeat(3);
    file("export/2023-03-01.csv", rows + "P2,\"Roy, Bo\"");
    assertThatThrownBy(() -> sync("--short-rows")).hasMessageContaining("may be cut short");
  }

  @Test
  void typesMayNameAColumnThatOnlyLaterDaysHave() throws Exception {
    file("export/2023-03-01/policies.csv", ROW);
    file("export/2023-03-02/policies.csv", "policy,premium,agency\nP2,85,47\n");
    assertThatThrownBy(() -> sync("--types=agent VARCHAR")).hasMessageContaining("no file has");
    sync("--types=agency VARCHAR");
    assertAnswer("SELECT count(*), typeof(max(agency)) FROM '~/t'", "2,VARCHAR");
  }

  @Test
  void eachDayIsOneEditionHoweverSyncsAndExportsInterleave() throws Exception {
    var random = new Random(1);
    int edition = 0;
    List<String> sources = List.of("export", "other");
    try (Cluster client = farm.connect()) {
      List<SyncRun> waiting = new ArrayList<>();
      for (int step = 0; step < 14; step++) {
        String source = sources.get(step % 2);
        List<Steps> unfinished = new ArrayList<>();
        for (int day = 0; day < 14; day++) {
          if (step < 2 || random.nextInt(4) == 0) {
            Steps rest = beginEdition(source, day, ++edition, random);
            if (step > 0 && random.nextInt(3) == 0) {
              unfinished.add(rest);
            } else {
              rest.run();
            }
          }
        }
        waiting.add(listed(client, source));
        for (Steps rest : unfinished) {
          rest.run();
        }
        while (!waiting.isEmpty() && (step == 0 || random.nextBoolean())) {
          try {
            waiting.remove(random.nextInt(waiting.size())).run(Progress.IGNORED, _ -> {});
          } catch (Refused overtaken) {
            assertThat(overtaken).hasMessageContaining("changed in the store meanwhile");
          }
          assertEachDayIsOneEdition();
        }
      }
    }
  }

  @Test
  void whatCanHaveNoUnseenDayHoldsNoneBack() throws Exception {
    Path day = file("export/2023-03-01/policies.csv", ROW).getParent();
    Files.createSymbolicLink(local("export/latest"), day);
    Files.createSymbolicLink(local("export/rates.csv"), local("nowhere"));
    Files.createSymbolicLink(local("export/.snapshot"), local("nowhere"));
    file("export/#recycle/2023-03-01/policies.csv.gz", "");
    assertThatThrownBy(() -> sync()).hasMessageContaining("3 files failed");
    assertAnswer("SELECT count(*) FROM '~/t'", "1");
  }

  @Test
  void aLinkWithNoDateIntoAHiddenFolderIsARepeat() throws Exception {
    file("export/2023-03-01/policies.csv", ROW);
    Path copy = file("export/.snapshot/0/2023-03-01/policies.csv", ROW).getParent().getParent();
    Files.createSymbolicLink(local("export/yesterday"), copy);
    Path version = file("export/_versions/a/policies.csv", ROW).getParent();
    Files.createSymbolicLink(local("export/current"), version);
    Files.createSymbolicLink(local("export/day=2023-03-02"), version);
    sync("--links=skip");
    assertThat(run("ls", "~/t")).contains("day=2023-03-02").doesNotContain("current", "yesterday");
  }

  @Test
  void aHoleIsFoundInAnyTable() throws Exception {
    String rows = "P1,Ann Lee,640\n".repeat(9_000);
    String text =
        "policy,holder,premium\n" + rows + "P2,An" + "\0".repeat(8_192) + "ee,640\n" + rows;
    file("export/2023-03-01/part-00000", text);
    Path packed = file("export/2023-03-02/policies.csv.gz", "");
    try (var out = new GZIPOutputStream(Files.newOutputStream(packed))) {
      out.write(text.getBytes(UTF_8));
    }
    assertThatThrownBy(() -> sync())
        .hasMessageContainingAll("part-00000 may be cut short", "policies.csv.gz may be cut short");
  }

  @Test
  void aDayThatIsALinkIntoAHiddenFolderIsReadOnce() throws Exception {
    Path version = file("export/_versions/a/policies.csv", ROW).getParent();
    file("export/2023-03-01/policies.csv", ROW);
    Files.createSymbolicLink(local("export/2023-03-02"), version);
    Files.createSymbolicLink(local("export/latest"), version);
    sync("--links=skip");
    assertAnswer("SELECT count(*) FROM '~/t'", "2");
  }

  @Test
  void aLinkToASnapshotIsSkippedAndNamed() throws Exception {
    file("export/2023-03-01.csv", ROW);
    Path snapshot = file("export/.snapshot/0/2023-03-01.csv", ROW).getParent();
    Files.createSymbolicLink(local("export/yesterday"), snapshot);
    assertThat(farm.ok("sync", local("export").toString(), "/" + own + "/t", "--links=skip").err())
        .contains("skipped the link " + local("export/yesterday"));
    assertAnswer("SELECT count(*) FROM '~/t'", "1");
  }

  @Test
  void aLinkToADayThatHasGoneHoldsNoOtherBack() throws Exception {
    file("export/2023-03-02/policies.csv", ROW);
    Files.createSymbolicLink(local("export/latest"), Path.of("2023-03-01"));
    assertThatThrownBy(() -> sync()).hasMessageContaining("a broken link");
    assertAnswer("SELECT count(*) FROM '~/t'", "1");
  }

  @Test
  void aWholeFileOfHadoopsLz4IsStored() throws Exception {
    var blocks = ByteBuffer.allocate(22).putInt(13).putInt(14).put((byte) (13 << 4));
    Files.write(
        file("export/part-0.lz4", ""), blocks.put("id,paid\n1,20\n".getBytes(UTF_8)).array());
    sync();
    assertThat(run("ls", "~/t")).contains("part-0.lz4");
  }

  @Test
  void aCopyWithAHoleLeavesItsDayAsItWas() throws Exception {
    for (int rows : List.of(2_000, 400_000)) {
      String name = "export/2023-03-01/" + rows + ".csv";
      String half = "policy,holder,premium\n" + "P1,Ann Lee,640\n".repeat(rows / 2) + "P2,An";
      String rest = "ee,640\n" + "P3,Ann Lee,640\n".repeat(rows / 2);
      Path copy = file(name, half + "\0".repeat(8_192) + rest);
      assertThatThrownBy(() -> sync()).hasMessageContaining("zero bytes");
      Files.delete(copy);
    }
  }

  @Test
  void twoBranchesMayBothHaveAnEmptyDay() throws Exception {
    file("bath/2023-03-01/bath.csv", "policy,premium\n");
    run("sync", local("bath"), "~/t", "--settle=0s");
    file("export/2023-03-01/derby.csv", "policy,premium\n");
    sync();
    assertThat(run("ls", "~/t/2023-03-01")).contains("bath.csv", "derby.csv");
  }

  private void sync(String... options) {
    run("sync", local("export"), "~/t", "--settle=0s", options);
  }

  private SyncRun listed(Cluster client, String source) throws Exception {
    var from = new LocalFolder(local(source), Links.REFUSE);
    return Syncs.listed(client, from, "/" + own + "/t", SyncOptions.Missing.DELETE);
  }

  /** Writes a day anew, and returns what writes its last file. Each row counts the day's files. */
  private Steps beginEdition(String source, int day, int edition, Random random)
      throws IOException {
    List<String> names = new ArrayList<>();
    for (String cover : List.of("fire", "hail", "flood", "theft")) {
      // Days lie both above and below the other folders, and day 0 has no date.
      String date = day == 0 ? "rates" : "2023-03-%02d".formatted(day);
      names.add(
          source + "/" + (day % 2 == 0 ? date + "/" + cover : "all/" + cover + date) + ".csv");
      Files.deleteIfExists(local(names.getLast()));
    }
    Collections.shuffle(names, random);
    int count = random.nextInt(2, 5);
    String text = "day,edition,files\n%d,%d,%d\n".formatted(day, edition, count);
    for (String name : names.subList(1, count)) {
      file(name, text);
    }
    return () -> file(names.getFirst(), text);
  }

  private void assertEachDayIsOneEdition() {
    Map<String, List<String>> days =
        run("cat", "~/t")
            .lines()
            .filter(line -> !line.startsWith("day"))
            .collect(Collectors.groupingBy(row -> row.substring(0, row.indexOf(','))));
    assertThat(days.values())
        .hasSize(14)
        .allSatisfy(
            rows ->
                assertThat(rows)
                    .containsOnly(rows.getFirst())
                    .allMatch(row -> row.endsWith("," + rows.size())));
  }

  private void exportDays(String cover, int edition) throws IOException {
    for (int day = 1; day <= 15; day++) {
      file(
          "export/2023-03-%02d/%s.csv".formatted(day, cover),
          "day,edition\n" + day + "," + edition + "\n");
    }
  }

  /** So many days from two branches, one of which is a link into another file system. */
  private void exportWithMountedBranch(int days) throws IOException {
    for (int day = 1; day <= days; day++) {
      file("export/bath/2023-03-0" + day + ".csv", ROW);
      file("mount/derby/2023-03-0" + day + ".csv", ROW);
    }
    if (!Files.exists(local("export/derby"))) {
      Files.createSymbolicLink(local("export/derby"), local("mount/derby"));
    }
  }
}
