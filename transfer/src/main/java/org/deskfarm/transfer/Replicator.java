package org.deskfarm.transfer;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.LongConsumer;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.transfer.WritePlan;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Copy;
import org.deskfarm.format.wire.HolderFailure;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.StoredObject;
import org.deskfarm.format.wire.WriteOutcome;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out a {@link WritePlan} for each object, along chains of peers. */
final class Replicator {
  private static final Logger log = LoggerFactory.getLogger(Replicator.class);

  /** More than a client or a peer writes at once. */
  private static final int MOST_REFUSED = 1_024;

  /** By object, the copies that a refused write had made. Their disks may have no room for more. */
  private final SequencedMap<Long, List<Copy>> refused = new LinkedHashMap<>();

  private final Holders holders;
  private final PlacementClient placer;

  Replicator(Holders holders, PlacementClient placer) {
    this.holders = holders;
    this.placer = placer;
  }

  StoredObject store(ObjectRef object, ByteBuffer bytes, Place wish)
      throws IOException, InterruptedException {
    return new Write(object, wish, null, stream -> stream.send(bytes.duplicate()), () -> {})
        .carryOut();
  }

  StoredObject store(ObjectRef object, Path file, Place wish, LongConsumer progress)
      throws IOException, InterruptedException {
    try (FileChannel channel = FileChannel.open(file)) {
      if (channel.size() != object.getSize()) {
        throw new DamagedObjectException(object.getId(), "its file has the wrong size");
      }
      return new Write(
              object,
              wish,
              file,
              stream -> stream.send(channel, 0, object.getSize(), progress),
              () -> progress.accept(0))
          .carryOut();
    }
  }

  /** A write that is repeated after a refusal goes on from the copies that it has. */
  private synchronized List<Copy> takeCopiesOf(long object) {
    return Objects.requireNonNullElse(refused.remove(object), List.of());
  }

  private synchronized void remember(StoredObject partly) {
    refused.put(partly.getObject().getId(), partly.getCopiesList());
    if (refused.size() > MOST_REFUSED) {
      refused.pollFirstEntry();
    }
  }

  /** One object's progress. */
  private final class Write {
    private final ObjectRef object;
    private final WritePlan plan;
    private final @Nullable Path file;
    private final Chain.Content content;
    private final Runnable queued;

    /** Until its outcome is in the plan. */
    private @Nullable OwnCopy own;

    Write(
        ObjectRef object, Place wish, @Nullable Path file, Chain.Content content, Runnable queued) {
      this.queued = queued;
      this.file = file;
      this.object = object;
      this.content = content;
      plan = new WritePlan(holders.chooser(), object, wish, takeCopiesOf(object.getId()));
    }

    StoredObject carryOut() throws IOException, InterruptedException {
      try {
        LocalStore local = holders.local();
        if (local != null
            && file != null
            && plan.beginsHere()
            && !holders.chooser().isSuspect(local.identity().getPeer())) {
          sendBesideOwnCopy(local, file);
        }
        while (plan.needsAnotherTry()) {
          send(plan.holders());
        }
        return plan.stored();
      } catch (Refused refusal) {
        awaitOwnCopy();
        remember(plan.stored());
        throw refusal;
      } finally {
        plan.abandon();
        if (own != null) {
          own.abandon();
        }
      }
    }

    /** This peer syncs its own copy while the others receive theirs, and is left if it is slow. */
    private void sendBesideOwnCopy(LocalStore local, Path source)
        throws IOException, InterruptedException {
      var copy = new OwnCopy(local, holders.chooser(), object, source, queued);
      own = copy;
      send(List.of(local.identity().getPeer()));
      if (copy.keepsUp()) {
        awaitOwnCopy();
      } else {
        log.debug("A write leaves this PC: its disk is far slower than others");
      }
    }

    private void awaitOwnCopy() throws IOException, InterruptedException {
      if (own != null) {
        plan.keptHere(own.outcome());
        own = null;
      }
    }

    /** Writes the copies that are lacking beside {@code have}, unless a target fails. */
    private void send(List<String> have) throws IOException, InterruptedException {
      List<Contact> targets;
      try {
        targets = new ArrayList<>(placer.targets(plan, object.getSize(), have));
      } catch (Refused refusal) {
        throw plan.explained(refusal);
      }
      LocalStore local = holders.local();
      // The floor that was asked for may have too few peers, and then this one is as good as any.
      if (file != null && local != null && targets.removeIf(holders::isSelf)) {
        own = own != null ? own : new OwnCopy(local, holders.chooser(), object, file, queued);
        awaitOwnCopy();
      }
      try (var chain = new Chain(holders, object, targets, plan.beginChain(targets))) {
        chain.send(content);
        WriteOutcome outcome = chain.outcome(queued);
        if (outcome.hasFailure()) {
          HolderFailure failure = outcome.getFailure();
          log.debug("A write leaves {}: {}", failure.getPeer(), failure.getReason());
        }
        plan.chainEnded(outcome);
      }
    }
  }
}
