package org.deskfarm.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.zip.CRC32C;
import org.deskfarm.core.quorum.client.Directory;
import org.deskfarm.format.wire.Seating;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Directory}'s memory in a file, written in the background a second after a change. While
 * only the newest commit keeps changing, as it does throughout a job, that is put off for up to ten
 * seconds. In a large office, some peers write in each second, and the others later. It holds only
 * hints, so a file that is missing, damaged or can't be written is no error.
 */
public final class DirectoryFile implements Directory.Memory, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryFile.class);
  private static final String VERSION = "deskfarm-directory-1";

  private static final int LONGEST_WAIT_SECONDS = 10;

  /** So many of an office's peers have a change on disk after each second. */
  private static final int WRITERS_PER_SECOND = 15;

  private static final int LONGEST_TURN_SECONDS = 300;

  private final @Nullable Path file;
  private final String cluster;
  private final AtomicReference<@Nullable Seating> unsaved = new AtomicReference<>();
  private final ScheduledExecutorService writer =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().name("directory").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  private volatile boolean takesTurn;
  private volatile Seating written = Seating.getDefaultInstance();

  /** With no file, it remembers nothing. What another cluster left in the file is ignored. */
  public DirectoryFile(@Nullable Path file, Credentials credentials) {
    this.file = file;
    cluster = credentials.cluster();
  }

  @Override
  public Seating load() {
    try {
      List<String> lines = file == null ? List.of() : Files.readAllLines(file);
      if (lines.size() == 3
          && lines.get(0).equals(VERSION)
          && lines.get(2).equals(checksum(lines.get(1)))) {
        Seating saved = Seating.parseFrom(Base64.getDecoder().decode(lines.get(1)));
        if (saved.getCluster().isEmpty() || saved.getCluster().equals(cluster)) {
          return saved.toBuilder().clearCluster().build();
        }
      }
    } catch (IOException e) {
      LOG.debug("Nothing remembered in {}", file, e);
    }
    return Seating.getDefaultInstance();
  }

  @Override
  public void save(Seating seating) {
    int turns = Math.min(seating.getSize() / WRITERS_PER_SECOND, LONGEST_TURN_SECONDS);
    boolean mayWait = turns > LONGEST_WAIT_SECONDS && onlyDrifts(seating);
    if (unsaved.getAndSet(seating) == null || (takesTurn && !mayWait)) {
      takesTurn = mayWait;
      if (mayWait) {
        var _ =
            writer.schedule(
                this::write, 1 + ThreadLocalRandom.current().nextInt(turns), TimeUnit.SECONDS);
      } else {
        writeOnceSteady(seating, 1);
      }
    }
  }

  /** Whether no more than the newest commit and the seats have changed, which others know too. */
  private boolean onlyDrifts(Seating seating) {
    Seating last = written;
    return last.getSeatsCount() > 0
        && seating.getEpoch() == last.getEpoch()
        && seating.getSeen().getEpoch() == last.getSeen().getEpoch()
        && seating.getLastSwitch().equals(last.getLastSwitch())
        && seating.getVoidEpochsList().equals(last.getVoidEpochsList());
  }

  private void writeOnceSteady(Seating earlier, int seconds) {
    Runnable look =
        () -> {
          Seating newest = unsaved.get();
          if (newest != null
              && seconds < LONGEST_WAIT_SECONDS
              && !newest.getSeen().equals(earlier.getSeen())
              && newest.getSeen().getEpoch() == written.getSeen().getEpoch()
              && newest.getSeen().getChange().equals(written.getSeen().getChange())
              && newest.toBuilder().setSeen(written.getSeen()).build().equals(written)) {
            writeOnceSteady(newest, seconds + 1);
          } else {
            write();
          }
        };
    var _ = writer.schedule(look, 1, TimeUnit.SECONDS);
  }

  /** Writes what is still unsaved. */
  @Override
  public void close() {
    write();
    writer.shutdownNow();
  }

  private synchronized void write() {
    Seating seating = unsaved.getAndSet(null);
    if (seating != null && file != null) {
      String content =
          Base64.getEncoder()
              .encodeToString(seating.toBuilder().setCluster(cluster).build().toByteArray());
      try {
        PrivateFiles.write(file, String.join("\n", VERSION, content, checksum(content), ""));
        written = seating;
      } catch (IOException e) {
        LOG.debug("Can't remember the cluster's peers in {}", file, e);
      }
    }
  }

  private static String checksum(String content) {
    var crc = new CRC32C();
    crc.update(content.getBytes(UTF_8));
    return Long.toHexString(crc.getValue());
  }
}
