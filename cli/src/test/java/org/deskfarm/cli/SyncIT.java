package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.Progress;
import org.deskfarm.client.put.Links;
import org.deskfarm.client.sync.LocalFolder;
import org.deskfarm.client.sync.SyncOptions;
import org.deskfarm.client.sync.SyncRun;
import org.deskfarm.core.env.Requests;
import org.deskfarm.format.wire.Entry;
import org.deskfarm.format.wire.Presence;
import org.deskfarm.format.wire.StampedFile;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.net.EventLoop;
import org.deskfarm.net.Transport;
import org.deskfarm.transfer.Transfers;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** {@code deskfarm sync} of a folder, on one real cluster. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@SuppressWarnings("NullAway.Init")
class SyncIT {
  private static final int CHUNK = Syncs.CHUNK;

  private Path folder;
  private Farm farm;
  private Cluster client;

  @BeforeAll
  void start(@TempDir Path temporary) throws Exception {
    folder = temporary;
    farm = Farm.start(folder, 4);
    client = farm.connect();
  }

  @AfterAll
  void stop() throws Exception {
    client.close();
    farm.close();
  }

  @Test
  void sendsOnlyWhatHasOtherBytes() throws Exception {
    Path corrected = write("plain/a/b/one.csv", "n\n1\n");
    Path touched = write("plain/two [x].csv", "n\n2\n");
    write("plain/empty", "");
    farm.ok("put", "plain", "/plain");
    List<Entry> put = client.names().list("/plain");
    assertThat(farm.ok("sync", "plain", "/plain/").err())
        .contains("stored 0 files", "3 files unchanged");

    FileTime time = Files.getLastModifiedTime(corrected);
    Files.setLastModifiedTime(Files.writeString(corrected, "n\n7\n"), time);
    Files.setLastModifiedTime(touched, FileTime.fromMillis(0));
    write("plain/a/new.csv", "n\n3\n");
    assertThat(sync(0, "plain")).contains("stored 2 files", "2 files unchanged");
    assertSame("plain");
    assertThat(client.names().list("/plain").getLast()).isEqualTo(put.getLast());

    String reads = farm.ok("admin", "reads").out();
    String changes = farm.ok("admin", "changes").out();
    assertThat(sync(0, "plain")).contains("4 files unchanged");
    assertThat(farm.ok("admin", "reads").out()).isEqualTo(reads);
    assertThat(farm.ok("admin", "changes").out()).isEqualTo(changes);
  }

  @Test
  void partsShareTheFilesAndTheRemovals() throws Exception {
    for (int number = 10; number < 22; number++) {
      write("parts/motor/2026-05-" + number + ".csv", "m" + number);
      write("parts/home/202605" + number + ".csv", "h" + number);
      write("parts/loose" + number, "l" + number);
    }
    sync(0, "parts", "--part", "2/3", "--delete", "--together", "folders");
    List<String> some = stored("parts");
    assertThat(some).hasSizeBetween(6, 18);
    for (int number = 10; number < 22; number++) {
      assertThat(some.contains("motor/2026-05-" + number + ".csv"))
          .isEqualTo(some.contains("home/202605" + number + ".csv"));
    }
    syncInParts("parts");
    Files.move(folder.resolve("parts/home"), folder.resolve("home"));
    Files.delete(folder.resolve("parts/loose11"));
    assertThat(sync(0, "parts")).contains("13 files only in the store");
    syncInParts("parts");
    farm.ok("trash", "restore", "/parts/loose11");
  }

  @Test
  void onePartStoresAllOfAnUndatedDay() throws Exception {
    for (int line = 1; line <= 4; line++) {
      write("today/line" + line + "/claims", "c" + line);
    }
    var said = new StringBuilder();
    for (String part : List.of("1/2", "2/2")) {
      said.append(sync(0, "today", "--part", part));
      assertThat(stored("today").size()).isIn(0, 4);
      if (!stored("today").isEmpty()) {
        assertSame("today");
        farm.ok("rm", "-r", "/today");
      }
    }
    assertThat(said).contains("stored 4 files", "4 files with no date left to one other part");
  }

  @Test
  void aSourceThatIsNotMountedRemovesNothing() throws Exception {
    write("share/old/a", "1");
    write("share/old/deep/b", "2");
    write("share/c", "3");
    sync(0, "share");
    Files.move(folder.resolve("share"), folder.resolve("unmounted"));
    assertThat(sync(1, "share", "--delete")).contains("no such file or folder");
    write("share/.DS_Store", "litter");
    assertThat(sync(1, "share", "--delete")).contains("Is it mounted");
    write("share/NOT-MOUNTED", "");
    assertThat(sync(1, "share", "--delete")).contains("Is it mounted");
    assertThat(stored("share")).containsExactly("c", "old/a", "old/deep/b");

    write("share/c", "3");
    assertThat(sync(0, "share", "--delete")).contains("2 files moved to the trash");
    farm.ok("trash", "restore", "/share/old");
    assertThat(farm.ok("cat", "/share/old").out()).isEqualTo("12");
  }

  @Test
  void aBadFileHoldsBackOnlyItsDay() throws Exception {
    Path renamed = write("bad/before.csv", "n\n1\n");
    write("bad/stays.csv", "n\n1\n");
    sync(0, "bad", "--types", "n BIGINT");
    Files.delete(renamed);
    write("bad/2026-05-01/a.csv", "n\n1\n");
    write("bad/2026-05-02/a.csv", "n\n2\n");
    Files.createSymbolicLink(folder.resolve("bad/2026-05-02/b.csv"), folder.resolve("nowhere"));
    write("bad/misc/a-word.csv", "n\n" + "1\n".repeat(1_000_000) + "one\n");
    write("bad/misc/good.csv", "n\n3\n");
    write("bad/misc/two\nlines.csv", "n\n3\n");
    var packed = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(packed)) {
      gzip.write(("n\n" + "4\n".repeat(1_000)).getBytes(UTF_8));
    }
    Files.write(folder.resolve("bad/whole.csv.gz"), packed.toByteArray());

    try (var open = Files.newOutputStream(folder.resolve("bad/open.csv"))) {
      open.write("n\n5\n".getBytes(UTF_8));
      assertThat(sync(1, "bad", "--types", "n BIGINT", "--delete", "--together", "folders"))
          .contains(
              "b.csv is a broken link",
              "a-word.csv",
              "line break",
              "open.csv is still open for writing",
              "4 files failed");
    }
    assertThat(stored("bad"))
        .containsExactly(
            "2026-05-01/a.csv", "before.csv", "misc/good.csv", "stays.csv", "whole.csv.gz");
    assertThat(farm.ok("sql", "SELECT sum(n) FROM '/bad'").out()).contains("4006");

    write("cut/b.parquet", "PAR1\u0015 and no footer");
    Files.write(
        folder.resolve("cut/a.csv.gz"), Arrays.copyOf(packed.toByteArray(), packed.size() - 5));
    assertThat(sync(1, "cut"))
        .contains(
            "a.csv.gz: the gzip file is cut short", "b.parquet: the Parquet file is cut short");
    assertThat(stored("cut")).isEmpty();
  }

  @Test
  void anUndatedDayWaitsForTextThatIsCutShort() throws Exception {
    write("undated/home/today.csv", "id,paid\n1,500\n");
    write("undated/rates.csv", "id,rate\n1,7\n");
    write("undated/motor/today.csv", "id,paid\n2,1250\n3,12");
    assertThat(sync(1, "undated")).contains("today.csv", "cut short", "--unended");
    assertThat(stored("undated")).isEmpty();
    sync(0, "undated", "--unended");
    assertSame("undated");
  }

  @Test
  void aDayThatIsStillBeingWrittenStaysAsItWas() throws Exception {
    Path first = write("growing/2026-05-01/a.csv", "old");
    sync(0, "growing");
    Files.writeString(first, "new");
    Path growing = Samples.random(folder.resolve("growing/log"), 30 * CHUNK);
    List<IOException> faults = new ArrayList<>();

    SyncRun run = begin("growing");
    write("growing/2026-05-01/b.csv", "new");
    Files.writeString(growing, "more", StandardOpenOption.APPEND);
    run.run(Progress.IGNORED, faults::add);

    assertThat(faults)
        .hasSize(2)
        .map(Throwable::getMessage)
        .anyMatch(said -> said.contains("b.csv"))
        .anyMatch(said -> said.contains("log changed"));
    assertThat(farm.ok("cat", "/growing").out()).isEqualTo("old");
    sync(0, "growing", "--chunk-size", CHUNK);
    assertSame("growing");
  }

  @Test
  void aSyncKeepsItsLeaseWhileItsFilesSettle() throws Exception {
    write("settling/2026-05-01/a", "first");
    var renewals = new AtomicInteger();
    Requests counted =
        request -> {
          StoreRequest asked = request.getStore();
          if (asked.hasAddChunks() && asked.getAddChunks().getChunksCount() == 0) {
            renewals.incrementAndGet();
          }
          return client.requests().ask(request);
        };
    var source = new LocalFolder(folder.resolve("settling"), Links.REFUSE);
    var options = Syncs.options(SyncOptions.Missing.KEEP, Duration.ofSeconds(21));
    try (var loop = new EventLoop();
        var transport = new Transport(client.credentials(), loop)) {
      var transfers = new Transfers(transport.streams(), counted, "");
      new SyncRun(counted, transfers, client.names(), source, "/settling", options)
          .run(Progress.IGNORED, _ -> {});
    }
    assertThat(renewals).hasPositiveValue();
    assertSame("settling");
  }

  @Test
  void whatArrivedIsNotSentAgainFromAnotherMountPoint() throws Exception {
    Samples.random(folder.resolve("mounted/2026-05-01/a"), 5 * CHUNK);
    Path last = write("mounted/2026-05-01/b", "last");
    SyncRun run = begin("mounted");
    Files.delete(last);
    assertThat(run.run(Progress.IGNORED, _ -> {}).faults).isOne();

    Path moved = Files.move(folder.resolve("mounted"), folder.resolve("elsewhere"));
    var source = new LocalFolder(moved, Links.REFUSE);
    SyncRun again = Syncs.listed(client, source, "/mounted", SyncOptions.Missing.KEEP);
    assertThat(again.run(Progress.IGNORED, _ -> {}).resumedBytes).isEqualTo(5 * CHUNK);
  }

  @Test
  void whatArrivedIsNotSentAgainWhateverElseChangesOrLeads() throws Exception {
    write("resumed/2026-05-01/a", "first");
    Path changed = Samples.random(folder.resolve("resumed/2026-05-02/b"), 5 * CHUNK);
    Samples.random(folder.resolve("resumed/2026-05-02/c"), 20 * CHUNK);
    Path last = write("resumed/2026-05-02/d", "last");
    SyncRun run = begin("resumed");
    Files.delete(last);
    assertThat(run.run(Progress.IGNORED, _ -> {}).faults).isOne();
    assertThat(stored("resumed")).containsExactly("2026-05-01/a");

    write("resumed/2026-05-02/a", "a new file, which sorts first");
    Files.writeString(changed, "shorter");
    int leader = farm.leader();
    farm.peer(leader).crash();
    farm.launchAllAndAwaitPorts();
    Farm.eventually(
        "all are back",
        () ->
            farm.status().getPeersList().stream()
                .allMatch(peer -> peer.getPresence() == Presence.PRESENT));

    assertThat(begin("resumed").run(Progress.IGNORED, _ -> {}).resumedBytes).isEqualTo(20 * CHUNK);
    assertSame("resumed");
    farm.ok("fsck", "/resumed");
  }

  @Test
  void optionsForReadingAreNeverDroppedUnasked() throws Exception {
    write("german/a.csv", "id;paid\n1;1.200,50\n");
    sync(0, "german", "--decimal-mark", ",");
    assertThat(sync(0, "german")).contains("1 file unchanged");
    write("german/b.csv", "id;paid\n2;4.000\n");
    assertThat(sync(1, "german")).contains("--decimal-mark", "--keep-options");
    assertThat(sync(0, "german", "--keep-options")).contains("stored 1 file,");
    assertThat(farm.ok("sql", "SELECT sum(paid) FROM '/german'").out()).contains("5200.5");
  }

  @Test
  void needsTheRightToWriteAndKeepsRights() throws Exception {
    farm.ok("user", "add", "ann");
    write("rights/open", "1");
    Path closed = write("rights/medical/closed", "2");
    sync(0, "rights");
    assertThat(sync(1, "rights", "--profile", "ann.profile"))
        .contains("belongs to admin")
        .doesNotContain("medical");
    farm.ok("share", "/rights", "--with", "ann");
    assertThat(sync(1, "rights", "--profile", "ann.profile")).contains("may not write");
    farm.ok("share", "/rights", "--with", "ann", "--write");
    write("rights/hers", "3");
    sync(0, "rights", "--profile", "ann.profile");
    farm.ok("unshare", "/rights/medical/closed", "--with", "ann");
    assertThat(sync(1, "rights", "--profile", "ann.profile", "--delete")).contains("may not write");

    Files.writeString(closed, "22");
    sync(0, "rights");
    farm.refused("--profile", "ann.profile", "cat", "/rights/medical/closed");
    assertThat(client.names().list("/rights")).allMatch(entry -> entry.getOwner().equals("admin"));
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void goesOnWhenTheLeaderDiesAndOutlivesEveryCatalogue() throws Exception {
    write("tagged/old/first", "1");
    sync(0, "tagged");
    for (String name : List.of("old/second", "new/a", "other/deep/b", "loose")) {
      write("tagged/" + name, name);
    }
    Samples.random(folder.resolve("tagged/new/large"), 10 * CHUNK);
    var leader = new AtomicReference<>(Optional.of(farm.peer(farm.leader())));

    begin("tagged")
        .run(
            (_, _) ->
                leader
                    .getAndSet(Optional.empty())
                    .ifPresent(peer -> assertThatCode(peer::crash).doesNotThrowAnyException()),
            _ -> {});

    assertSame("tagged");
    farm.recoverFromTags();
    farm.ok("get", "/recovered/tagged", "recovered");
    assertThat(Samples.contents(folder.resolve("recovered")))
        .isEqualTo(Samples.contents(folder.resolve("tagged")));
  }

  private void syncInParts(String name) throws Exception {
    List<Deskfarm> parts = new ArrayList<>();
    for (int part = 1; part <= 3; part++) {
      parts.add(
          farm.begin(
              "sync",
              name,
              "/" + name,
              "--delete",
              "--settle",
              "0s",
              "--part",
              part + "/3",
              "--together",
              "folders"));
    }
    for (Deskfarm part : parts) {
      part.await().expect(0);
    }
    assertSame(name);
  }

  private SyncRun begin(String name) throws Exception {
    var source = new LocalFolder(folder.resolve(name), Links.REFUSE);
    return Syncs.listed(client, source, "/" + name, SyncOptions.Missing.KEEP);
  }

  private String sync(int status, String name, Object... options) throws Exception {
    return farm.run(
            Stream.concat(Stream.of("sync", name, "/" + name, "--settle", "0s"), Stream.of(options))
                .toArray())
        .expect(status)
        .err();
  }

  private Path write(String name, String text) throws IOException {
    return Samples.text(folder.resolve(name), text);
  }

  private List<String> stored(String name) throws Exception {
    return client.names().stamps("/" + name).stream().map(StampedFile::getName).toList();
  }

  private void assertSame(String name) throws Exception {
    Path copy = Files.createTempDirectory(folder, "copy").resolve(name);
    client.store().get("/" + name, copy, Progress.IGNORED);
    assertThat(Samples.contents(copy)).isEqualTo(Samples.contents(folder.resolve(name)));
  }
}
