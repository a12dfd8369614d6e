package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import java.util.zip.GZIPOutputStream;
import org.deskfarm.client.Cluster;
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
