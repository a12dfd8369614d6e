package org.deskfarm.engine.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.deskfarm.engine.job.LocalWorkloads;
import org.deskfarm.engine.process.Launcher;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.StreamingProgram;
import org.deskfarm.format.wire.TaskResult;
import org.deskfarm.format.wire.Workload;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
@Timeout(120)
class ScriptFoldersTest {
  @TempDir Path folder;
  private LocalWorkloads workloads;
  private Shipment shipment;
  private Workers workers;

  @BeforeEach
  void start() throws IOException {
    workloads = new LocalWorkloads(folder);
    shipment = new Shipment(folder, 4 << 20);
    workers = new Workers(Launcher.PLAIN, folder.resolve("workers"), 2, Long.MAX_VALUE);
  }

  @AfterEach
  void stop() {
    workers.close();
  }

  @Test
  void aScriptsTemporaryFolderAddsLittleToThePathOfItsTasks() throws Exception {
    Workload workload = script("echo $TMPDIR");

    assertThat(output(run(workload)))
        .startsWith(workload.getScratch())
        .hasSizeLessThanOrEqualTo(workload.getScratch().length() + "/123456/tmp".length());
  }

  @Test
  void aSharedDatabaseMayBeReadButNothingElseIsLeftBesideIt() throws Exception {
    shipment.add("big.db", database(17 << 20));

    for (String mode : List.of("ro", "ro", "rw")) {
      assertThat(output(run(script(select("big.db", mode))))).isEqualTo("7");
      assertThat(output(run(script("echo big.*")))).isEqualTo("big.db");
    }
    for (String ending : List.of(".rows", "-wal")) {
      String write = "f=$(readlink big.db)%s; rm -f $f; echo 1 >$f".formatted(ending);
      assertThat(run(script(write)).getFailure().getMessage()).contains("which tasks share");
    }
  }

  @Test
  @KnownBug(
      slug = "sqlite_in_shipped_folder_fails_job",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "A job fails if it reads a SQLite file in WAL mode from a shipped folder or archive,"
              + " unless it opens it with `immutable=1`.",
      failsWith = "which tasks share|exited|status")
  void aDatabaseInAShippedFolderMayBeRead() throws Exception {
    shipFolder("small.db", database(1));

    TaskResult result = run(script(select("lib/small.db", "ro")));
    assertThat(result.getFailure().getMessage()).isEmpty();
    assertThat(output(result)).isEqualTo("7");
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
    assertThat(result.hasOutput()).as(result.toString()).isTrue();
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    workloads.copyOutput(result.getOutput(), bytes);
    return bytes.toString(UTF_8).strip();
  }
}
