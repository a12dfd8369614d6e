package org.deskfarm.client.backup;

import static org.deskfarm.format.wire.Refusal.Reason.CHANGED;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.deskfarm.client.Crew;
import org.deskfarm.client.Progress;
import org.deskfarm.client.RetryPacer;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StoreReply;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.net.CatalogueSeal;
import org.deskfarm.net.Credentials;
import org.deskfarm.transfer.Transfers;

/**
 * One backup: the objects that a folder lacks, and then the moment of the catalogue that needs
 * them.
 */
public final class BackupRun {
  private static final int MOST_MOMENTS = 20;

  /** {@code copiedBytes} are those of its objects that the folder lacked. */
  public record Done(String moment, long bytes, long copiedBytes) {}

  private final Requests requests;
  private final Transfers transfers;
  private final Credentials admin;
  private final BackupFolder folder;
  private final AtomicLong copied = new AtomicLong();

  public BackupRun(Requests requests, Transfers transfers, Credentials admin, Path folder) {
    this.requests = requests;
    this.transfers = transfers;
    this.admin = admin;
    this.folder = new BackupFolder(folder);
  }

  /**
   * Takes a later moment if one's files are purged meanwhile.
   *
   * @param verify also reads what earlier backups wrote, and replaces what is damaged
   * @param prune then deletes the earlier backups
   */
  public Done run(boolean verify, boolean prune, Progress progress)
      throws IOException, InterruptedException {
    for (int tries = 1; ; tries++) {
      try {
        return keep(take(), verify, prune, progress);
      } catch (Refused refused) {
        if (refused.reason() != CHANGED || tries == MOST_MOMENTS) {
          throw refused;
        }
      }
    }
  }

  private Moment take() throws IOException, InterruptedException {
    StoreReply page = ask(StoreRequest.newBuilder().setBackup(true));
    var moment =
        new Moment(
            page.getBackup().getHead(), new ArrayList<>(List.of(page.getBackup().getPart())));
    while (page.hasMore()) {
      page = ask(StoreRequest.newBuilder().setNextPage(page.getMore()));
      moment.parts().add(page.getBackup().getPart());
    }
    return moment;
  }

  private Done keep(Moment moment, boolean verify, boolean prune, Progress progress)
      throws IOException, InterruptedException {
    List<Moment.Needed> objects = moment.objects();
    long total = Moment.bytesOf(objects);
    var done = new AtomicLong();
    Queue<Moment.Needed> outOfReach = new ConcurrentLinkedQueue<>();
    try (FileChannel _ = folder.lock();
        var crew = new Crew(Crew.transferBudget())) {
      var seal = new CatalogueSeal(admin);
      folder.requireOwn(seal, objects, prune);
      FileTime trusted = verify ? FileTime.fromMillis(Long.MIN_VALUE) : folder.lastFinished();
      for (Moment.Needed needed : objects) {
        crew.start(
            2 * needed.object().getSize(),
            () -> {
              if (!folder.has(needed, trusted) && !copy(needed, outOfReach.isEmpty())) {
                outOfReach.add(needed);
              }
              progress.update(done.addAndGet(needed.object().getSize()), total);
            });
      }
      crew.finish();
      requireNone(outOfReach);
      String name = folder.write(moment, seal);
      if (prune) {
        folder.prune(objects);
      }
      return new Done(name, total, copied.get());
    }
  }

  private boolean copy(Moment.Needed needed, boolean patiently)
      throws IOException, InterruptedException {
    var patience = new RetryPacer();
    do {
      ByteBuffer object =
          transfers.fetchWhole(
              needed.object(),
              bytes -> {
                ByteBuffer whole = ByteBuffer.allocate(Math.toIntExact(needed.object().getSize()));
                bytes.writeTo(whole::put);
                return needed.verified(whole.flip());
              });
      if (object != null) {
        folder.write(needed.id(), object);
        copied.addAndGet(needed.object().getSize());
        return true;
      }
    } while (patiently && patience.pause());
    return false;
  }

  /** Nothing keeps a moment's objects, so if one has been purged, a later moment must do. */
  private void requireNone(Queue<Moment.Needed> outOfReach)
      throws IOException, InterruptedException {
    if (outOfReach.isEmpty()) {
      return;
    }
    if (transfers.locate(outOfReach.stream().map(Moment.Needed::id).toList()).getLocationsCount()
        < outOfReach.size()) {
      throw new Refused(CHANGED, "files kept being purged during the backup; run it again");
    }
    throw new IOException(
        "the backup is unfinished: %d chunks can't be read now, one of them in %s. The rest is copied; see `deskfarm fsck`, and run it again"
            .formatted(outOfReach.size(), outOfReach.element().path()));
  }

  private StoreReply ask(StoreRequest.Builder request) throws IOException, InterruptedException {
    return requests.ask(Request.newBuilder().setStore(request)).getStore();
  }
}
