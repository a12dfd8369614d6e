package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;

/** What {@code sync --delete} makes of a folder that it has never seen as a mount point. */
final class BareFoldersIT extends InOwnFolders {
  private static final String ROW = "policy,premium\nP1,640\n";

  @Test
  void anEmptyMountPointRemovesNothing() throws Exception {
    for (int day = 1; day <= 5; day++) {
      file("export/bath/2023-03-0" + day + ".csv", ROW);
      file("export/derby/2023-03-0" + day + ".csv", ROW);
    }
    sync("--delete");
    Files.move(local("export/derby"), local("unmounted"));
    Files.createDirectory(local("export/derby"));
    rightOrRefused("derby", () -> sync("--delete"));
    assertAnswer("SELECT count(*) FROM '~/t'", "10");
  }

  @Test
  void norDoesAMountPointThatHasOnlyTonightsDay() throws Exception {
    assertAStrayRemovesNothing("2023-03-0", "2023-03-06.csv", ROW);
  }

  @Test
  void norDoesOneThatHasOnlyAMarker() throws Exception {
    assertAStrayRemovesNothing("part-", "NOT_MOUNTED", "");
  }

  @Test
  void norDoesOneThatHasOnlyTonightsBatch() throws Exception {
    assertAStrayRemovesNothing("batch-", "batch-6.csv", ROW);
  }

  @Test
  void norDoesOneThatHasOnlyADayThatIsStored() throws Exception {
    assertAStrayRemovesNothing("2023-03-0", "2023-03-05.csv", ROW);
  }

  @Test
  void aDayThatWasSyncedAloneDoesNotShowThatItsShareIsMounted() throws Exception {
    file("export/south/2023-03-01/a.csv", ROW);
    file("export/north/2023-03-01/a.csv", ROW);
    file("export/north/2023-03-02/a.csv", ROW);
    sync("--delete");
    Files.move(local("export/north"), local("unmounted"));
    file("export/north/2023-03-03/a.csv", ROW);
    run("sync", local("export/north/2023-03-03"), "~/t/north/2023-03-03", "--settle=0s");

    assertThatThrownBy(() -> sync("--delete")).hasMessageContaining("--mounted north");
  }

  @Test
  @KnownBug(
      slug = "sync_delete_trashes_share_behind_full_mount_point",
      rank = Rank.LOST_DATA,
      summary =
          "`sync --delete` moves an unmounted share's files to the trash if no sync has seen its"
              + " folder as a mount point, and an export has written about as much there as is"
              + " missing. Give `--marker` a file on each share.",
      failsWith = "the share's rows")
  void norDoesOneThatWasGivenAsMuchAsItsShareHad() throws Exception {
    file("export/bath/2023-03-01.csv", ROW);
    file("export/derby/2023-03-01.csv", "policy,premium\nP7,915\n");
    sync("--delete");
    Files.move(local("export/derby"), local("unmounted"));
    file("export/derby/2023-03-02.csv", ROW);

    Throwable refusal = catchThrowable(() -> sync("--delete"));

    assertThat(run("cat", "~/t")).as("the share's rows").contains("P7,915");
    assertThat(refusal).hasMessageContaining("Is it mounted?");
  }

  @Test
  void butAMarkerShowsThatItsShareIsAway() throws Exception {
    file("export/bath/2023-03-01.csv", ROW);
    file("export/derby/2023-03-01.csv", "policy,premium\nP7,915\n");
    file("export/derby/.mounted", "");
    sync("--delete", "--marker=derby/.mounted");
    Files.move(local("export/derby"), local("unmounted"));
    file("export/derby/2023-03-02.csv", ROW);

    assertThatThrownBy(() -> sync("--delete", "--marker=derby/.mounted"))
        .hasMessageContaining("lacks the marker derby/.mounted");
    assertAnswer("SELECT policy FROM '~/t' ORDER BY 1", "P1; P7");
  }

  @Test
  void oldDaysMayGoFromEveryBranchAndSparkMayWriteFewerParts() throws Exception {
    List<Path> old = new ArrayList<>();
    for (int day = 1; day <= 5; day++) {
      for (String branch : List.of("bath", "derby")) {
        old.add(file("export/" + branch + "/2023-03-0" + day + ".csv", ROW));
      }
      old.addFirst(file("export/rates/part-" + day + ".csv", ROW));
    }
    sync("--delete");
    for (Path file : old.subList(0, old.size() - 2)) {
      Files.delete(file);
    }
    Files.move(local("export/rates"), local("overwritten"));
    file("export/rates/part-new.csv", ROW);
    file("export/rates/_SUCCESS", "");
    // Spark leaves the same when it appends to a bare mount point.
    assertThatThrownBy(() -> sync("--delete")).hasMessageContaining("--mounted rates");
    file("export/rates/part-new.csv", ROW + "P1,640\n".repeat(5));
    sync("--delete");
    assertAnswer("SELECT count(*) FROM '~/t'", "8");
  }

  @Test
  void norDoesOneThatHasAFileWhichIsWrittenEveryNight() throws Exception {
    file("export/derby/agents.csv", "policy,premium\n");
    assertAStrayRemovesNothing("2023-03-0", "agents.csv", "policy,premium\r\n");
  }

  @Test
  void norDoesOneWhoseDaysWereStoredWhileTheShareWasAway() throws Exception {
    file("export/rates.csv", ROW + "P2,85\n");
    for (String share : List.of("export/derby", "export")) {
      String days = share + "/2023-0" + (share.equals("export") ? 4 : 3) + "-0";
      for (int day = 1; day <= 6; day++) {
        if (day == 3) {
          sync("--delete");
          Files.move(local(share), local("unmounted"));
        }
        file(days + day + ".csv", ROW);
        sync();
      }
      String before = run("cat", "~/t");
      assertThatThrownBy(() -> sync("--delete")).hasMessageContaining("Is it mounted");
      assertThat(run("cat", "~/t")).isEqualTo(before);
      Files.move(local(share), local("bare-" + share.length()));
      Files.move(local("unmounted"), local(share));
      sync("--delete");
    }
    assertAnswer("SELECT count(*) FROM '~/t'", "6");
  }

  @Test
  void oneDayThatIsStillThereLetsAllTheOthersGo() throws Exception {
    for (int day = 1; day <= 5; day++) {
      file("export/derby/2023-03-0" + day + ".csv", ROW);
      sync();
    }
    for (int day = 1; day <= 4; day++) {
      Files.delete(local("export/derby/2023-03-0" + day + ".csv"));
    }
    sync();
    sync("--delete");
    assertAnswer("SELECT count(*) FROM '~/t'", "1");
  }

  @Test
  void aFolderThatIsSaidToBeMountedIsBelievedFromThenOn() throws Exception {
    assertAStrayRemovesNothing("2023-03-0", "2023-03-06.csv", ROW);
    file("export/derby/2023-03-07.csv", ROW);
    sync();
    assertThatThrownBy(() -> sync("--delete", "--mounted=bath"))
        .hasMessageContaining("--mounted derby");
    sync("--delete", "--mounted=derby/");
    Files.delete(local("export/derby/2023-03-06.csv"));
    sync("--delete");
    assertAnswer("SELECT count(*) FROM '~/t'", "6");
  }

  private void assertAStrayRemovesNothing(String stem, String stray, String text) throws Exception {
    for (int number = 1; number <= 5; number++) {
      file("export/bath/" + stem + number + ".csv", ROW);
      file("export/derby/" + stem + number + ".csv", ROW);
    }
    sync("--delete");
    Files.move(local("export/derby"), local("unmounted"));
    file("export/derby/" + stray, text);
    assertThatThrownBy(() -> sync("--delete")).hasMessageContaining("Is it mounted?");
    assertAnswer("SELECT count(*) FROM '~/t'", "10");
  }

  @Test
  void aFolderMayBeExportedAgainInFewerPartsWithNewNames() throws Exception {
    file("export/rates.csv", ROW);
    for (String part : List.of("now/a", "now/b", "old/2023-03-01/a", "old/2023-03-01/b")) {
      file("export/" + part + ".csv", ROW);
    }
    sync("--delete");
    for (String folder : List.of("export/now/", "export/old/2023-03-01/")) {
      Files.delete(local(folder + "a.csv"));
      Files.move(local(folder + "b.csv"), local(folder + "c.csv"));
    }
    sync("--delete");
    assertAnswer("SELECT count(*) FROM '~/t'", "3");
  }

  @Test
  void retentionMayLeaveTheFoldersOfDaysAndMonthsBehind() throws Exception {
    Path december = file("export/2022/12/31/claims.csv", ROW);
    Path first = file("export/2023/01/01/claims.csv", ROW);
    file("export/2023/01/02/claims.csv", ROW);
    sync("--delete");
    Files.move(december.getParent(), local("december"));
    Files.move(first.getParent(), local("first"));
    file("export/2023/01/01/_SUCCESS", "");
    file("export/2023/01/03/claims.csv", ROW);

    sync("--delete");

    assertAnswer("SELECT count(*) FROM '~/t'", "2");
  }

  @Test
  void butAnEmptyYearMayBeAnArchivesMountPoint() throws Exception {
    file("export/2022/12/31/claims.csv", ROW);
    file("export/2023/01/01/claims.csv", ROW);
    sync("--delete");
    Files.move(local("export/2022"), local("unmounted"));
    Files.createDirectory(local("export/2022"));
    file("export/2023/01/02/claims.csv", ROW);

    assertThatThrownBy(() -> sync("--delete")).hasMessageContaining("--mounted 2022");

    assertAnswer("SELECT count(*) FROM '~/t'", "3");
  }

  @Test
  void aMonthMayBeNamedInAnyWay() throws Exception {
    List<String> months =
        List.of(
            "a/2023/04", "b/2023-04", "c/month=2023-04", "d/2023/202304", "e/year=2023/month=4");
    for (String month : months) {
      file("export/" + month + "/2023-04-30/claims.csv", ROW);
      file("export/" + month.charAt(0) + "/2023-05-01.csv", ROW);
    }
    sync("--delete");
    for (String month : months) {
      Files.move(local("export/" + month + "/2023-04-30"), local("old" + month.charAt(0)));
    }
    sync("--delete");
    assertAnswer("SELECT count(*) FROM '~/t'", "5");
  }

  @Test
  void aDoubtedYearHoldsBackItsDaysAndNothingElse() throws Exception {
    for (String name :
        List.of("north/2022/12/31", "north/2023/05/01", "north/2023/05/02", "south/2023/05/01")) {
      file("export/" + name + "/first.csv", ROW);
    }
    sync("--delete");
    Files.move(local("export/north/2023"), local("unmounted"));
    file("export/north/2023/again-2023-05-02.csv", ROW);
    file("export/south/2023/05/03/half.csv", ROW);
    file("export/south/2024/01/01/later.csv", ROW);
    file("export/rates.csv", ROW);

    assertThatThrownBy(() -> sync("--delete")).hasMessageContaining("--mounted north/2023");

    assertThat(run("ls", "~/t")).contains("rates.csv");
    assertThat(run("ls", "~/t/south")).contains("2024");
    assertAnswer("SELECT count(*) FROM '~/t'", "6");
  }

  @Test
  void oneBatchIsNoDayThoughTheStoredFolderHasADate() throws Exception {
    for (String name : List.of("south/1", "north/1", "north/2", "north/3")) {
      file("export/" + name + ".csv", ROW);
    }
    Steps load = () -> run("sync", local("export"), "~/2023-03-01", "--settle=0s", "--delete");
    load.run();
    Files.move(local("export/north"), local("unmounted"));
    file("export/north/4.csv", ROW);
    assertThatThrownBy(load::run).hasMessageContaining("--mounted north");
  }

  @Test
  void theVeryFolderThatHadTheFilesMayBeEmptied() throws Exception {
    file("export/motor/all.csv", ROW);
    Path pending = file("export/medical/pending.csv", ROW);
    Path fresh = file("export/marine/pending.csv", ROW);
    sync("--delete");
    Files.delete(pending);
    assumeSeenToChange(pending.getParent());
    sync("--delete");
    assertAnswer("SELECT count(*) FROM '~/t'", "2");

    // This one is likely to get its inode back.
    Files.delete(fresh);
    Files.delete(fresh.getParent());
    Files.createDirectory(fresh.getParent());
    assertThatThrownBy(() -> sync("--delete")).hasMessageContaining("--mounted marine");
  }

  @Test
  void soMayAQuietBranchOrAYearThatHadThemInDatedFolders() throws Exception {
    List<String> old = List.of("bath/2023-03-01", "derby/2023", "ely/year=2022/month=12");
    file("export/bath/2023-03-01/a.csv", ROW);
    file("export/derby/2023/03/01/a.csv", ROW);
    file("export/ely/year=2022/month=12/a.csv", ROW);
    file("export/york/2023-03-02/a.csv", ROW);
    sync("--delete");
    for (String name : old) {
      Files.move(local("export/" + name), local("old" + name.charAt(0)));
    }
    assumeSeenToChange(local("export/bath"));
    file("export/york/2023-03-03/a.csv", ROW);
    sync("--delete");
    assertAnswer("SELECT count(*) FROM '~/t'", "2");
  }

  @Test
  void aMonthWithNoDaysMayBeWrittenAgainSmaller() throws Exception {
    for (String part : List.of("3/a", "3/b", "3/c", "4/a", "5/a")) {
      file("export/year=2023/month=" + part + ".csv", ROW);
    }
    sync("--delete");
    Files.move(local("export/year=2023/month=3"), local("march"));
    Files.move(local("export/year=2023/month=4"), local("april"));
    file("export/year=2023/month=3/d.csv", ROW);
    file("export/year=2023/month=4/_SUCCESS", "");
    sync("--delete");
    assertAnswer("SELECT count(*) FROM '~/t'", "2");
  }

  @Test
  @KnownBug(
      slug = "remade_month_is_still_refused",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "`sync --delete` asks for `--mounted` if a branch's only month is copied in again much"
              + " smaller, or if a month is synced alone and a folder in it was made anew smaller.",
      failsWith = "--mounted north")
  void soMayABranchsOnlyMonth() throws Exception {
    for (String part : List.of("north/2023-03/a", "north/2023-03/b", "north/2023-03/c")) {
      file("export/" + part + ".csv", ROW);
    }
    file("export/south/2023-03/a.csv", ROW);
    sync("--delete");
    Files.move(local("export/north/2023-03"), local("march"));
    Path again = file("export/north/2023-03/d.csv", ROW);
    // As `cp -a` leaves it.
    Files.setLastModifiedTime(again.getParent(), Files.getLastModifiedTime(local("export")));
    assumeSeenToChange(local("export/north"));
    sync("--delete");
    assertAnswer("SELECT count(*) FROM '~/t'", "2");
  }

  @Test
  @KnownBug(
      slug = "sync_after_put_is_refused",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "The first `sync --delete` of a folder that `put` stored asks for `--mounted` if most of"
              + " its files have gone, though another is unchanged.",
      failsWith = "none of the files")
  void aFileThatWasPutShowsThatItsSourceIsThere() throws Exception {
    file("export/rates.csv", ROW);
    file("export/old/a.csv", ROW + "P2,85\nP3,7\nP4,19\n");
    file("export/old/b.csv", ROW + "P5,31\nP6,4\n");
    run("put", local("export"), "~/t");
    Files.move(local("export/old"), local("old"));
    sync("--delete");
    assertAnswer("SELECT count(*) FROM '~/t'", "1");
  }

  @Test
  void anEmptyMonthIsDoubtedIfNoSyncSawWhereItsFilesLay() throws Exception {
    run("put", file("share/30/a.csv", ROW), "~/t/2023/04/30/a.csv");
    file("export/2023/05/01/a.csv", ROW);
    sync();
    Files.createDirectory(local("export/2023/04"));
    file("export/2023/05/02/a.csv", ROW);
    assertThatThrownBy(() -> sync("--delete")).hasMessageContaining("--mounted 2023/04");
    assertAnswer("SELECT count(*) FROM '~/t'", "3");
    sync("--delete", "--mounted=2023/04");
    assertAnswer("SELECT count(*) FROM '~/t'", "2");
  }

  @Test
  void aDaysOwnFolderMayBeWrittenAgainAndSyncedAlone() throws Exception {
    String day = "export/2023-03-01";
    Steps load = () -> run("sync", local(day), "~/t/2023-03-01", "--settle=0s", "--delete");
    for (String part : List.of("claims/a", "rejects/a", "rejects/b", "rejects/c")) {
      file(day + "/" + part + ".csv", ROW);
    }
    load.run();
    Files.move(local(day), local("first"));
    for (String part : List.of("claims/d", "claims/e", "claims/f", "claims/g", "rejects/d")) {
      file(day + "/" + part + ".csv", ROW);
    }
    load.run();
    assertAnswer("SELECT count(*) FROM '~/t'", "5");
  }

  @Test
  void aFolderThatGoesBadDuringTheSyncIsReportedIfItKeepsOldParts() throws Exception {
    file("export/rates/kept.csv", ROW);
    Path old = file("export/rates/old.csv", ROW);
    sync("--delete");
    Files.delete(old);
    file("export/rates/new.csv", ROW);
    try (var later = Executors.newSingleThreadScheduledExecutor()) {
      var begun = later.schedule(() -> file("export/rates/_temporary/0", ""), 2, TimeUnit.SECONDS);
      assertThatThrownBy(
              () ->
                  run(
                      "sync",
                      local("export"),
                      "~/t",
                      "--settle=5s",
                      "--delete",
                      "--together=folders"))
          .hasMessageContaining("_temporary");
      begun.get();
    }
  }

  private static void assumeSeenToChange(Path emptied) throws Exception {
    assumeTrue(
        Files.readAttributes(emptied, BasicFileAttributes.class)
                .creationTime()
                .compareTo(Files.getLastModifiedTime(emptied))
            < 0,
        "this file system keeps no times of creation");
  }

  private void sync(String... options) {
    run("sync", local("export"), "~/t", "--settle=0s", options);
  }
}
