package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.BufferedOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.engine.process.Platform;
import org.junit.jupiter.api.Test;

/** A job and the PC that runs it see nothing of each other's data. */
class JobPrivacyIT extends InOneOffice {
  @Test
  void aJobCantOpenItsPeersKeySettingsOrSeat() throws Exception {
    assumeTrue(
        Platform.CURRENT
            .confining(new Platform.Enclosure(folder, List.of(), List.of()))
            .isPresent(),
        "this kernel has Landlock");
    Files.writeString(
        folder.resolve("look.sh"),
        """
        peer=${PWD%/workers/*}
        peer=${peer%/scratch/*}
        for file in credentials.pem peer.properties directory; do
          [ -f "$peer/$file" ] || echo "missing $file"
          head -c 1 "$peer/$file" >/dev/null && echo "read $file"
          true >>"$peer/$file" && echo "wrote $file"
        done
        head -c 1 "$peer/seat/log" >/dev/null && echo "read the log"
        mkdir a b && echo done >a/file && mv a/file b && cat b/file
        """);
    office.ok(
        ANN,
        "stream",
        "--mapper",
        "sh look.sh",
        "--files",
        "look.sh",
        "--allow=errors",
        "--reducers",
        0,
        "--input",
        "/ann/notes",
        "--output",
        "/ann/look");
    assertThat(office.ok(ANN, "cat", "/ann/look").out().strip()).isEqualTo("done");
  }

  @Test
  void aJobsLinksAndModesHarmNoStoredCopy() throws Exception {
    Files.writeString(
        folder.resolve("harm.sh"),
        """
        peer=${PWD%/scratch/*} attempt=${PWD%/work/*/work}
        chmod 000 "$peer/peer.properties"
        mv "$attempt" "$attempt.old" && ln -s "$peer/store/objects" "$attempt"
        """);
    List<String> names = List.of("first", "second", "third", "laptop");
    for (String name : names) {
      Files.createFile(folder.resolve(name, "store/objects/witness"));
    }

    String job = "stream --allow errors --reducers 0 --input /ann/notes --output /ann/harm " + ANN;
    office.ok(
        Stream.concat(
                Stream.of(job.split(" ")), Stream.of("--mapper=sh " + folder.resolve("harm.sh")))
            .toArray());

    assertThat(office.ok(ANN, "cat", "/ann/notes").out()).isEqualTo("private\n");
    for (String name : names) {
      assertThat(folder.resolve(name, "store/objects/witness")).exists();
      assertThat(Files.getPosixFilePermissions(folder.resolve(name, "peer.properties")))
          .contains(PosixFilePermission.OWNER_READ);
    }
  }

  /** A peer that restarts soon after a task starts a spare worker, and clears up what was left. */
  @Test
  void confinedTasksWorkAfterARestartInMidJob() throws Exception {
    office.kill("laptop");
    Path leftovers = Files.createDirectories(folder.resolve("laptop/scratch/attempt-1"));
    for (int count = 0; count < 5000; count++) {
      Files.createFile(leftovers.resolve("spill-" + count));
    }
    office.start("laptop");
    office.awaitPresent(4);
    Files.writeString(folder.resolve("lines"), "line\n".repeat(16));
    office.ok(ANN, "put", "lines", "/ann/lines", "--chunk-size", 5);
    String job = "stream --mapper cat --maps 16 --input /ann/lines --output /ann/copy --json ";
    assertThat(office.ok((Object[]) (job + ANN).split(" ")).number("failed_attempts")).isZero();
  }

  /** The records are random bytes, so that mere compression would leave them as they are. */
  @Test
  void aLaptopsDiskShowsNoRecordBeforeDuringOrAfterAJob() throws Exception {
    var random = new Random(1);
    Set<Long> words = new HashSet<>();
    Path secrets = Files.createDirectory(folder.resolve("secrets"));
    // One file for each map, so that the laptop gets one.
    for (int file = 0; file < 4; file++) {
      try (OutputStream out =
          new BufferedOutputStream(Files.newOutputStream(secrets.resolve("records-" + file)))) {
        byte[] record = new byte[400];
        for (int count = 0; count < 50_000; count++) {
          for (int i = 0; i < record.length; i++) {
            record[i] = (byte) random.nextInt(14, 256);
          }
          record[record.length - 1] = '\n';
          // Not its start, which a sorted run may store only in part.
          words.add(ByteBuffer.wrap(record).getLong(200));
          out.write(record);
        }
      }
    }
    words.add(ByteBuffer.wrap("LOGGED-SECRET".getBytes(UTF_8)).getLong());
    assertThat(filesShowing(words, secrets)).hasSize(4);
    Path release = folder.resolve("release");
    Files.writeString(
        folder.resolve("map.sh"),
        """
        echo logged-secret | tr a-z A-Z >&2
        cat
        until [ -e '%s' ]; do sleep 0.1; done
        """
            .formatted(release));
    office.ok(ANN, "put", secrets, "/ann/secrets", "--chunk-size", "20MB");

    // Each map has more output than half of its memory, so it writes a run. Then it waits.
    Deskfarm job =
        office.begin(
            ANN,
            "stream",
            "--mapper",
            "sh map.sh",
            "--reducer",
            "sh map.sh",
            "--files",
            "map.sh",
            "--encoding",
            "bytes",
            "--memory",
            "32MB",
            "--maps",
            4,
            "--reducers",
            4,
            "--input",
            "/ann/secrets",
            "--output",
            "/ann/sorted",
            "--json");
    Path laptop = folder.resolve("laptop");
    try {
      Farm.eventually(
          "the laptop has written a run",
          () ->
              filesIn(laptop.resolve("scratch")).stream()
                  .filter(file -> file.getParentFile().getName().equals("work"))
                  .anyMatch(
                      file -> file.getName().matches("\\p{XDigit}{16}") && file.length() > 1e6));
      assertThat(filesShowing(words, laptop)).isEmpty();
    } finally {
      Files.createFile(release);
    }
    do {
      assertThat(filesShowing(words, laptop)).isEmpty();
    } while (job.process.isAlive());
    String id = job.await().expect(0).json().getAsJsonObject().get("id").getAsString();
    assertThat(office.ok(ANN, "job", "logs", id).out())
        .containsPattern("== .*laptop.*\\nLOGGED-SECRET");
    assertThat(filesShowing(words, laptop)).isEmpty();
    assertThat(office.process("laptop").err()).doesNotContain("LOGGED-SECRET");
  }

  /** Files come and go meanwhile, which java.io.File takes calmly. */
  private static List<File> filesIn(Path root) {
    List<File> files = new ArrayList<>(List.of(root.toFile()));
    for (int next = 0; next < files.size(); next++) {
      files.addAll(List.of(Objects.requireNonNullElse(files.get(next).listFiles(), new File[0])));
    }
    return files;
  }

  private static List<Path> filesShowing(Set<Long> words, Path root) throws IOException {
    var wanted = new LongOpenHashSet(words);
    List<Path> showing = new ArrayList<>();
    for (File file : filesIn(root)) {
      try {
        var bytes =
            ByteBuffer.wrap(file.isFile() ? Files.readAllBytes(file.toPath()) : new byte[0]);
        if (IntStream.range(0, bytes.limit() - 7)
            .anyMatch(at -> wanted.contains(bytes.getLong(at)))) {
          showing.add(file.toPath());
        }
      } catch (NoSuchFileException _) {
        // It has gone.
      }
    }
    return showing;
  }
}
