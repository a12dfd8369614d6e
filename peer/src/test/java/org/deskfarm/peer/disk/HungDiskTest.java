package org.deskfarm.peer.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;

class HungDiskTest extends OfficeTest {
  @Test
  @KnownBug(
      slug = "hung_disk_keeps_its_copies",
      rank = Rank.LOST_DATA,
      summary =
          "A disk that hangs without an error keeps its copies on the books, so they aren't made"
              + " again elsewhere.",
      failsWith = "copies that are still counted")
  void aCopyWhoseReadingNeverReturnsStopsCounting() throws Exception {
    open("aaa");
    Sample sample = Sample.of(1000);
    office.put(sample);
    // Opening a pipe that has no writer hangs, as such a disk does.
    Path file = peer(0).root.resolve("objects").resolve(ObjectIds.name(sample.id()));
    Files.delete(file);
    assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor()).isZero();
    Thread reader =
        Thread.ofPlatform()
            .daemon()
            .start(
                new FutureTask<>(
                    () -> {
                      peer(0).storage.check(sample.id());
                      return null;
                    }));
    try {
      reader.join(Duration.ofSeconds(20));

      assertThat(peer(0).storage.state().getInventoryDigest())
          .as("copies that are still counted")
          .isZero();
    } finally {
      new RandomAccessFile(file.toFile(), "rw").close();
    }
  }
}
