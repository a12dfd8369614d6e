package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import java.util.zip.GZIPOutputStream;
import org.deskfarm.client.Cluster;
import org.deskfarm.format.object.ObjectVerifier;
import org.junit.jupiter.api.Test;

/** What {@code put --replace} and {@code fsck} may take on trust: nothing that wasn't read. */
class CopiesIT extends OnOneFarm {
  @Test
  void aChangedFileWithTheSameCrcIsReplaced() throws Exception {
    Samples.text(folder.resolve("ledger/a"), "the same");
    Samples.text(folder.resolve("ledger/b"), "");
    Path last = Files.write(folder.resolve("ledger/c"), endingInItsCrc(1));
    farm.ok("put", "ledger", "/ledger");
    assertThat(farm.ok("put", "ledger", "/ledger", "--replace").err()).contains("stored already");

    Files.write(last, endingInItsCrc(2));
    farm.ok("put", "ledger", "/ledger", "--replace");

    assertThat(farm.ok("cat", "/ledger/c").outFile()).hasBinaryContent(endingInItsCrc(2));
  }

  @Test
  void aFileThatIsShortOfSoundCopiesIsStoredAgain() throws Exception {
    Path file = Samples.random(folder.resolve("short"), 100_000);
    farm.ok("put", file, "/short");
    Files.write(farm.copy(1, firstObjectOf("/short")), new byte[9]);

    assertThat(farm.ok("put", file, "/short", "--replace").err()).doesNotContain("stored already");
  }

  @Test
  void theStoredTextOfACompressedFileIsCheckedAndReplacedToo() throws Exception {
    Path file = folder.resolve("claims.gz");
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
      String lines =
          new SplittableRandom(1)
              .longs(150_000)
              .mapToObj(number -> number + "\n")
              .collect(Collectors.joining());
      out.write(lines.getBytes(UTF_8));
    }
    Set<Long> before = farm.objects();
    farm.ok("put", file, "/claims.gz");
    Set<Long> text = farm.objects();
    text.removeAll(before);
    text.remove(firstObjectOf("/claims.gz"));
    assertThat(text).hasSize(1);
    for (int peer = 0; peer < 3; peer++) {
      Files.write(farm.copy(peer, text.iterator().next()), new byte[9]);
    }

    farm.refused("fsck", "/claims.gz");
    farm.ok("put", file, "/claims.gz", "--replace");
    farm.ok("fsck", "/claims.gz");
  }

  @Test
  void aReadHasCopiesThatFailTheirSealReplaced() throws Exception {
    Path file = rows("read");
    long id = firstObjectOf("/read");
    byte[] sound = forge(id, 0, 1, 2);
    assertThat(farm.refused("cat", "/read")).contains("damaged");
    awaitAllSetAside(id);

    Files.write(setAside(2, id), sound);
    awaitThreeOf(sound, id);
    assertThat(farm.ok("cat", "/read").outFile()).hasSameBinaryContentAs(file);
  }

  @Test
  void fsckHasTheOnlyGenuineCopyOutvoteTwo() throws Exception {
    rows("checked");
    long id = firstObjectOf("/checked");
    byte[] sound = forge(id, 0, 1);
    farm.ok("rm", "/checked");
    assertThat(farm.run("fsck").expect(1).out()).contains("trash or a job's data: the copies");
    farm.ok("trash", "restore", "/checked");

    assertThat(farm.run("fsck").expect(1).out()).contains("/checked: the copies of a chunk differ");
    awaitThreeOf(sound, id);
  }

  @Test
  void aJobOutlastsCopiesThatFailTheirSeal() throws Exception {
    rows("mapped");
    long id = firstObjectOf("/mapped");
    byte[] sound = forge(id, 0, 1, 2);
    Deskfarm job = begin("stream", "--mapper", "wc -l", "--input", "/mapped", "--output", "/n");
    awaitAllSetAside(id);

    Files.write(setAside(2, id), sound);
    job.await().expect(0);
    assertThat(farm.lines("/n")).map(String::strip).containsExactly("200000");
    awaitThreeOf(sound, id);
  }

  /** Puts a file that is stored as a group of tables. */
  private static Path rows(String name) throws Exception {
    String rows =
        new SplittableRandom(1)
            .ints(200_000, 0, 1_000_000)
            .mapToObj(number -> number + "," + number % 7 + "\n")
            .collect(Collectors.joining());
    Path file = write(name, rows);
    farm.ok("put", file, "/" + name);
    return file;
  }

  /** Alters these peers' copies so that no checksum shows it, and returns what they were. */
  private static byte[] forge(long id, int... peers) throws IOException {
    byte[] sound = Files.readAllBytes(farm.copy(0, id));
    byte[] forged = sound.clone();
    // A multiple of CRC32C's polynomial.
    byte[] unseen = HexFormat.of().parseHex("f176ec0501");
    for (int i = 0; i < unseen.length; i++) {
      forged[forged.length / 2 + i] ^= unseen[i];
    }
    var verifier = ObjectVerifier.ofObject(id);
    verifier.update(ByteBuffer.wrap(forged));
    verifier.finish();
    for (int peer : peers) {
      Files.write(farm.copy(peer, id), forged);
    }
    return sound;
  }

  private static Path setAside(int peer, long id) {
    Path copy = farm.copy(peer, id);
    return copy.getParent().resolveSibling("damaged").resolve(copy.getFileName());
  }

  private static void awaitAllSetAside(long id) throws Exception {
    Farm.eventually("every copy is set aside", () -> farm.holders(id).isEmpty());
  }

  private static void awaitThreeOf(byte[] sound, long id) throws Exception {
    Farm.eventually(
        "every peer has a sound copy",
        () -> {
          try {
            for (int peer = 0; peer < 3; peer++) {
              if (!Arrays.equals(sound, Files.readAllBytes(farm.copy(peer, id)))) {
                return false;
              }
            }
            return true;
          } catch (NoSuchFileException _) {
            return false;
          }
        });
  }

  private static byte[] endingInItsCrc(long number) {
    var record = ByteBuffer.allocate(12).order(ByteOrder.LITTLE_ENDIAN).putLong(number);
    var crc = new CRC32C();
    crc.update(record.array(), 0, Long.BYTES);
    return record.putInt((int) crc.getValue()).array();
  }

  private static long firstObjectOf(String path) throws Exception {
    try (Cluster client = farm.connect()) {
      return client.names().open(path).getFiles(0).getManifest().getChunks(0).getObject().getId();
    }
  }
}
