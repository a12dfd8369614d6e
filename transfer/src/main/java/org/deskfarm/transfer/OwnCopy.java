package org.deskfarm.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import org.deskfarm.core.transfer.PeerChooser;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.WriteOutcome;
import org.deskfarm.net.PooledThread;
import org.jspecify.annotations.Nullable;

/**
 * The copy that a writer keeps itself. No other peer sees how long that takes, so the writer judges
 * its own disk, against the holders that it sends to. A sync can't be interrupted, so it runs on a
 * thread that nobody need wait for.
 */
final class OwnCopy implements LocalStore.Writer {
  /** Once the others have their copies, it gets this long, and twice the time that they took. */
  private static final long GRACE_NANOS = MILLISECONDS.toNanos(300);

  private final PeerChooser peers;
  private final String self;
  private final Runnable queued;
  private final long beganAt = System.nanoTime();
  private final CountDownLatch ended = new CountDownLatch(1);
  private volatile boolean wanted = true;
  private volatile boolean slow;

  // Published by the latch.
  private WriteOutcome outcome;
  private @Nullable DamagedObjectException damage;
  private @Nullable RuntimeException bug;

  OwnCopy(LocalStore local, PeerChooser peers, ObjectRef object, Path file, Runnable queued) {
    this.peers = peers;
    this.queued = queued;
    self = local.identity().getPeer();
    outcome = Chain.failure(self, "it could not keep its own copy");
    PooledThread.execute(() -> keep(local, object, file));
  }

  /**
   * To be called when the others are done. If it doesn't end soon after, this peer is a suspect.
   */
  boolean keepsUp() throws InterruptedException {
    slow = !ended.await(GRACE_NANOS + 2 * (System.nanoTime() - beganAt), NANOSECONDS);
    if (slow) {
      peers.suspect(self);
    }
    return !slow;
  }

  WriteOutcome outcome() throws DamagedObjectException, InterruptedException {
    ended.await();
    if (damage != null) {
      throw damage;
    } else if (bug != null) {
      throw bug;
    }
    return outcome;
  }

  @Override
  public boolean waits() {
    return wanted;
  }

  /**
   * It is left all the same if the others' queues are far shorter, which costs the disk nothing.
   */
  @Override
  public void excuse() {
    queued.run();
  }

  /** Unless it is held already, it leaves no trace. */
  void abandon() {
    wanted = false;
  }

  private void keep(LocalStore local, ObjectRef object, Path file) {
    try {
      local.adopt(object, file, this);
      outcome = WriteOutcome.newBuilder().addCopies(local.identity()).build();
    } catch (DamagedObjectException e) {
      damage = e;
    } catch (RuntimeException e) {
      // It fails the write, as it would on the thread of the writer.
      bug = e;
    } catch (IOException | InterruptedException e) {
      outcome = Chain.failure(self, String.valueOf(e.getMessage()));
    } finally {
      if (slow) {
        peers.suspect(self);
      }
      ended.countDown();
    }
  }
}
