package org.deskfarm.engine.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.module.ModuleDescriptor.Version;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.deskfarm.engine.TaskOutputs;
import org.deskfarm.engine.job.LocalWorkloads;
import org.deskfarm.engine.process.Launcher;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.StreamingProgram;
import org.deskfarm.format.wire.TaskResult;
import org.deskfarm.format.wire.Workload;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
@Timeout(120)
@Tag("slow")
class ScriptFoldersTest {
  @TempDir Path folder;
  private LocalWorkloads workloads;
  private Shipment shipment;
  private Workers workers;

  @BeforeEach
  void start() throws IOException {
    workloads = new LocalWorkloads(folder);
    shipment = new Shipment(folder, 4 << 20);
    workers = new Workers(Launcher.PLAIN, folder.resolve("workers"), 2);
  }

  @AfterEach
  void stop() {
    workers.close();
  }

  @Test
  void aScriptsTemporaryFolderHasRoomForASocketHoweverDeepItLies() throws Exception {
    Path deep = Files.createDirectories(folder.resolve("d".repeat(120)));
    workloads = new LocalWorkloads(deep);
    String socket =
        "python3 -c 'import multiprocessing; multiprocessing.Manager().shutdown()' && realpath"
            + " $TMPDIR";

    assertThat(output(run(script(socket)))).startsWith(deep.toString());
    assertThat(output(run(hermetic(socket)))).startsWith(deep.toString());
  }

  @Test
  void aSharedDatabaseMayBeReadButNothingElseIsLeftBesideIt() throws Exception {
    shipment.add("big.db", database(17 << 20));

    for (String mode : List.of("ro", "ro", "rw")) {
      assertThat(output(run(script(select("big.db", mode))))).isEqualTo("7");
      assertThat(output(run(script("echo big.*")))).isEqualTo("big.db");
    }
    for (String ending : List.of(".rows", "-wal")) {
      String write = "echo 1 >>$(realpath big.db)%s; cat big.db?*".formatted(ending);
      for (int task = 0; task < 2; task++) {
        assertThat(output(run(script(write)))).isEqualTo("1");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 17 << 20})
  void whatIsShippedLooksTheSameAtAnySize(int size) throws Exception {
    shipFolder("deep/rates", new byte[size]);
    shipment.add("table", new byte[size]);

    assertThat(output(run(script("echo $(find * -printf '%y:%p\\n' | sort) $(stat -c %s table)"))))
        .isEqualTo("d:lib d:lib/deep f:lib/deep/rates f:table " + size);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 17 << 20})
  void aDatabaseInAShippedFolderMayBeRead(int size) throws Exception {
    shipFolder("rates.db", database(size));

    for (String mode : List.of("ro", "ro", "rw")) {
      assertThat(output(run(script(select("lib/rates.db", mode))))).isEqualTo("7");
    }
  }

  @Test
  void whatAScriptWritesInASmallFolderIsItsOwn() throws Exception {
    shipFolder("deep/rows", "1\n".getBytes(UTF_8));

    for (int task = 0; task < 2; task++) {
      String write =
          "echo 2 >>lib/deep/rows; echo 3 >>lib/more; echo $(cat lib/deep/rows lib/more)";
      assertThat(output(run(script(write)))).isEqualTo("1 2 3");
    }
  }

  @Test
  void aConfinedJobReachesNoFileOfItsUsersOtherJobs() throws Exception {
    Path scratch = folder.resolve("peer/scratch");
    Path others = folder.resolve("peer/workers");
    var launcher =
        Platform.CURRENT.confining(
            new Platform.Enclosure(folder.resolve("peer"), List.of(), List.of(scratch, others)));
    assumeTrue(launcher.isPresent(), "this kernel has Landlock");
    workers.close();
    workers = new Workers(launcher.orElseThrow(), others, 2);

    for (int job = 1; job <= 2; job++) {
      Workload.Builder workload =
          script(
              "for part in %s/*; do touch $part/$mapreduce_job_id; done; true".formatted(scratch))
              .toBuilder();
      Path part = workers.partOf(scratch, workload.getTaskBuilder().setJob(job).build());
      workload.setScratch(Files.createDirectories(part.resolve("task")).toString());

      assertThat(run(workload.build()).getFailure().getMessage()).isEmpty();
    }
    try (Stream<Path> files = Files.find(scratch, 2, (_, file) -> file.isRegularFile())) {
      assertThat(files.map(Path::getParent)).hasSize(2).doesNotHaveDuplicates();
    }
  }

  @Test
  void aHermeticScriptReadsNoOutsideFileAndTheNextScriptDoes() throws Exception {
    assumeHermetic();
    String read = "cat " + Files.writeString(folder.resolve("rates"), "4");

    assertThat(run(hermetic(read)).getLog()).contains("rates: Permission denied");
    assertThat(output(run(script(read)))).isEqualTo("4");
  }

  @Test
  void aHermeticScriptThatCarriesOnWithoutATableIsNoticed() throws Exception {
    assumeHermetic();
    assumeTrue(System.getProperty("os.arch").equals("amd64"));
    Path rates = Files.writeString(folder.resolve("rates"), "4");
    Path settings = Files.writeString(folder.resolve(".toolrc"), "4");
    String read = "awk 'BEGIN { getline rate <\"%s\"; print 1 }'";

    assertThat(run(hermetic(read.formatted(rates))).getFailure().getMessage()).contains(rates + "");
    assertThat(
            run(hermetic("cd " + folder + "; " + read.formatted("rates")))
                .getFailure()
                .getMessage())
        .contains(rates + "");
    assertThat(output(run(hermetic(read.formatted(settings))))).isEqualTo("1");
  }

  @Test
  void aHermeticScriptHasItsOwnFilesAndInstalledSoftware() throws Exception {
    shipment.add("big.db", database(17 << 20));
    Path installed = folder.resolve("tools");
    Files.writeString(Files.createDirectories(installed.resolve("lib")).resolve("eight"), "8");
    String rename = "python3 -c 'import os, sys; os.rename(*sys.argv[1:])'";
    Workload.Builder workload =
        hermetic(
            "%s cp %s/lib/eight a && %s a $TMPDIR/b && cat $TMPDIR/b"
                .formatted(select("big.db", "ro"), installed, rename))
            .toBuilder();
    workload
        .getTaskBuilder()
        .getProgramBuilder()
        .getStreamingBuilder()
        .putEnvironment("PATH", installed.resolve("bin") + ":" + System.getenv("PATH"));

    assertThat(output(run(workload.build()))).isEqualToIgnoringWhitespace("7 8");
  }

  @Test
  void aHermeticScriptReachesNoServer() throws Exception {
    assumeTrue(Version.parse(System.getProperty("os.version")).compareTo(Version.parse("6.7")) > 0);
    assumeHermetic();
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String ask =
          "python3 -c 'import socket; socket.create_connection((\"127.0.0.1\", %d)); print(1)'"
              .formatted(server.getLocalPort());

      assertThat(run(hermetic(ask)).getLog()).contains("Permission denied");
      assertThat(output(run(script(ask)))).isEqualTo("1");
    }
  }

  @Test
  void aHermeticScriptReachesOnlyItsOwnUnixSockets() throws Exception {
    assumeTrue(Version.parse(System.getProperty("os.version")).compareTo(Version.parse("7.1")) > 0);
    assumeHermetic();
    try (var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      Path rates = folder.resolve("rates");
      server.bind(UnixDomainSocketAddress.of(rates));
      String ask =
          "python3 -c 'import socket; socket.socket(socket.AF_UNIX).connect(\"%s\"); print(1)'"
              .formatted(rates);

      assertThat(run(hermetic(ask)).getLog()).contains("Permission denied");
      assertThat(output(run(script(ask)))).isEqualTo("1");
    }
    String own = "python3 -c 'import multiprocessing as m; print(m.Manager().list([2])[0])'";
    assertThat(output(run(hermetic(own)))).isEqualTo("2");
  }

  @Test
  void aScriptThatComplainsWithoutEndIsStoppedAtItsLimit() throws Exception {
    Workload endless = hermetic("while sleep 0.1; do echo denied >&2; done");

    TaskResult result = run(endless.toBuilder().setMostMillis(1_000).build());

    assertThat(result.getFailure().getMessage()).contains("far longer");
  }

  static void assumeHermetic() {
    assumeTrue(Platform.CURRENT.canBeHermetic());
  }

  private Workload hermetic(String script) throws IOException {
    return script(script).toBuilder().setHermetic(true).build();
  }

  private void shipFolder(String file, byte[] content) throws IOException {
    var zipped = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(zipped)) {
      zip.putNextEntry(new ZipEntry(file));
      zip.write(content);
    }
    shipment.add(ShippedFile.newBuilder().setName("lib").setArchive(true), zipped.toByteArray());
  }

  /** A SQLite file in WAL mode, with one row. */
  private byte[] database(int padding) throws Exception {
    Path file = folder.resolve("made.db");
    String make =
        """
        import sqlite3, sys
        db = sqlite3.connect(sys.argv[1])
        db.executescript("pragma journal_mode=wal; create table t as select 7 k, zeroblob(%d)")
        db.close()
        """
            .formatted(padding);
    assertThat(new ProcessBuilder("python3", "-c", make, file.toString()).start().waitFor())
        .isZero();
    return Files.readAllBytes(file);
  }

  private static String select(String file, String mode) {
    return """
    python3 -c 'import sqlite3
    db = sqlite3.connect("file:%s?mode=%s", uri=True)
    print(db.execute("select k from t").fetchall()[0][0])
    db.close()'
    """
        .formatted(file, mode);
  }

  private Workload script(String script) throws IOException {
    var mapper = StreamingProgram.newBuilder().addAllMapper(List.of("sh", "-c", script));
    var program = Program.newBuilder().setStreaming(mapper).setMemoryBytes(100_000_000);
    return shipment.with(workloads.generator(program.build(), 0, 0, 100));
  }

  private TaskResult run(Workload workload) throws InterruptedException {
    return workers.run(workload, (_, _) -> {});
  }

  private String output(TaskResult result) throws IOException {
    return TaskOutputs.text(workloads, result).strip();
  }
}
