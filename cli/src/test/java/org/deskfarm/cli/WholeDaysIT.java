package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;

/** Each day that {@code sync} stores is one whole export of it. */
final class WholeDaysIT extends InOwnFolders {
  private static final String ROW = "policy,premium\nP1,640\n";

  @Test
  @KnownBug(
      slug = "late_sync_mixes_two_versions_of_day",
      rank = Rank.MISREAD_INPUT,
      summary =
          "A `sync` that is held up while a colleague syncs a corrected day then mixes its old"
              + " files with the new ones.",
      failsWith = "but was: \"P1; P2; P2\"")
  void aSyncThatIsOvertakenDoesNotMixItsDayWithTheOther() throws Exception {
    Path colleague = addColleague();
    file("export/2023-02-28/fire.csv", ROW);
    file("early/2023-02-28/fire.csv", ROW);
    sync();
    run("share", "~/t", "--with", own, "--write");
    file("early/2023-03-01/fire.csv", ROW + "P2,85\n");
    file("export/2023-03-01/fire.csv", ROW);
    file("export/2023-03-01/hail.csv", "policy,premium\nP2,85\n");
    Deskfarm early = beginSettling("early", "--delete", "--profile=" + colleague);
    bash("kill -STOP " + early.process.pid());
    try {
      sync("--delete");
    } finally {
      bash("kill -CONT " + early.process.pid());
    }
    early.await();
    assertAnswer("SELECT policy FROM '~/t/2023-03-01' ORDER BY 1", "P1; P2");
  }

  @Test
  @KnownBug(
      slug = "sync_settles_only_last_ten_days",
      rank = Rank.MISREAD_INPUT,
      summary =
          "When more than eleven days have changed, `sync` stores the older ones while they are"
              + " still being written, whatever `--settle` says.",
      failsWith = "but was: \"1; 2")
  void oldDaysSettleAsNewOnesDo() throws Exception {
    exportDays("fire", 1);
    exportDays("hail", 1);
    sync();
    exportDays("fire", 2);
    Deskfarm settling = beginSettling("export");
    exportDays("hail", 2);
    assumeThat(run("cat", "~/t/2023-03-01/fire.csv"))
        .as("the export ended within the settling time")
        .endsWith("1,1\n");
    settling.await();
    assertAnswer(
        "SELECT day FROM '~/t' GROUP BY 1 HAVING count(DISTINCT edition) > 1 ORDER BY 1", "");
  }

  @Test
  @KnownBug(
      slug = "sync_unreadable_folder_gives_half_a_day",
      rank = Rank.MISREAD_INPUT,
      summary =
          "If one of the folders that hold a day's files can't be read, `sync` stores the rest of"
              + " that day.",
      failsWith = "but was: \"3\"")
  void aFolderThatCannotBeReadHoldsBackTheDaysThatItMayHave() throws Exception {
    exportWithMountedBranch(1);
    sync();
    exportWithMountedBranch(2);
    Files.move(local("mount"), local("unmounted"));
    assertThatThrownBy(() -> sync()).isInstanceOf(Refusal.class).hasMessageContaining("derby");
    assertAnswer("SELECT count(*) FROM '~/t'", "2");
  }

  @Test
  @KnownBug(
      slug = "sync_part_hides_unreadable_folder",
      rank = Rank.MISREAD_INPUT,
      summary =
          "Under `--part`, a PC that can't read one of the source's folders may store half of each"
              + " of its days, and exit 0.",
      failsWith = "Expecting code to raise a throwable")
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
  @KnownBug(
      slug = "sync_delete_trashes_unmounted_subfolder",
      rank = Rank.MISREAD_INPUT,
      summary =
          "`sync --delete` moves a share's files to the trash if that share is not mounted at its"
              + " folder below the source.",
      failsWith = "but was: \"5\"")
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
  @KnownBug(
      slug = "sync_stores_day_that_spark_is_writing",
      rank = Rank.MISREAD_INPUT,
      summary =
          "`sync` stores part of a day whose `_temporary` folder shows that Hadoop or Spark has not"
              + " finished it.",
      failsWith = "but was: \"1,3; 3,1\"")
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
  @KnownBug(
      slug = "sync_misses_writer_behind_link",
      rank = Rank.MISREAD_INPUT,
      summary =
          "`sync` stores a file that is still open for writing, if the source has it as a link of"
              + " another name.",
      failsWith = "but was: \"1\"")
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
  @KnownBug(
      slug = "sync_counts_renamed_file_twice",
      rank = Rank.MISREAD_INPUT,
      summary =
          "After a day's file is renamed at the source, `sync` stores it again, so its rows count"
              + " twice.",
      failsWith = "but was: \"3\"")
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
  @KnownBug(
      slug = "sync_types_refused_by_oldest_day",
      rank = Rank.BROKEN_PROMISE,
      summary = "`sync --types` stores nothing if it names a column that the oldest day lacks.",
      failsWith = "no file has such a column")
  void typesMayNameAColumnThatOnlyLaterDaysHave() throws Exception {
    file("export/2023-03-01/policies.csv", ROW);
    file("export/2023-03-02/policies.csv", "policy,premium,agency\nP2,85,47\n");
    sync("--types=agency VARCHAR");
    assertAnswer("SELECT count(*), typeof(max(agency)) FROM '~/t'", "2,VARCHAR");
  }

  private void sync(String... options) {
    run("sync", local("export"), "~/t", "--settle=0s", options);
  }

  /** A sync that has listed its source and sent something, and commits in a few seconds. */
  private Deskfarm beginSettling(String source, String... options) throws Exception {
    Set<Long> before = farm.objects();
    List<Object> words =
        new ArrayList<>(List.of("sync", local(source), "/" + own + "/t", "--settle=4s"));
    words.addAll(List.of(options));
    Deskfarm sync = begin(words.toArray());
    Farm.eventually("a chunk has arrived", () -> !before.containsAll(farm.objects()));
    return sync;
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
