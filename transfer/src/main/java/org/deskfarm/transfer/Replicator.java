package org.deskfarm.transfer;

import static org.deskfarm.format.Replication.COPIES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongConsumer;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Copy;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.StoredObject;
import org.deskfarm.format.wire.WriteOutcome;
import org.deskfarm.net.BulkStream;
import org.jspecify.annotations.Nullable;

/** Gets an object onto three disks, replacing the targets that fail. */
final class Replicator {
  /** An object that this many peers fail to take is unlikely to be their fault. */
  private static final int MOST_FAILURES = 16;

  /** So many tries may give up on a target for being slow. Later ones wait for it. */
  private static final int HASTY_TRIES = 3;

  /** A whole number of a stream's frames. */
  private static final long PROGRESS_BYTES = BulkStream.BODY_BYTES;

  /** More than a client or a peer writes at once. */
  private static final int MOST_REFUSED = 1_024;

  /** By object, the copies that a refused write had made. Their disks may have no room for more. */
  private final SequencedMap<Long, Map<String, Copy>> refused = new LinkedHashMap<>();

  private final Holders holders;
  private final PlacementClient placer;

  Replicator(Holders holders, PlacementClient placer) {
    this.holders = holders;
    this.placer = placer;
  }

  StoredObject store(ObjectRef object, ByteBuffer bytes, Place wish)
      throws IOException, InterruptedException {
    var write = new Write(object, wish, null, stream -> stream.send(bytes.duplicate()));
    return carryOut(write, () -> write.send(Set.of()));
  }

  StoredObject store(ObjectRef object, Path file, Place wish, LongConsumer progress)
      throws IOException, InterruptedException {
    try (FileChannel channel = FileChannel.open(file)) {
      if (channel.size() != object.getSize()) {
        throw new DamagedObjectException(object.getId(), "its file has the wrong size");
      }
      LocalStore local = holders.local();
      var write = new Write(object, wish, file, stream -> send(channel, stream, progress));
      if (local != null && (!wish.hasFloor() || wish.getFloor().equals(holders.floor()))) {
        // This peer syncs its own copy while the others receive theirs.
        Set<String> self = Set.of(local.identity().getPeer());
        return carryOut(
            write,
            () ->
                Parallel.both(
                    () -> write.record(adopt(local, object, file)), () -> write.send(self)));
      }
      return carryOut(write, () -> write.send(Set.of()));
    }
  }

  /** A write that is repeated after a refusal goes on from the copies that it has. */
  private StoredObject carryOut(Write write, Parallel.Step firstTry)
      throws IOException, InterruptedException {
    long id = write.object.getId();
    synchronized (refused) {
      write.copies.putAll(refused.getOrDefault(id, Map.of()));
      refused.remove(id);
    }
    try {
      if (write.copies.isEmpty()) {
        firstTry.run();
      }
      return write.complete();
    } catch (Refused refusal) {
      synchronized (refused) {
        refused.put(id, write.copies);
        if (refused.size() > MOST_REFUSED) {
          refused.pollFirstEntry();
        }
      }
      throw refusal;
    }
  }

  private static void send(FileChannel file, BulkStream stream, LongConsumer progress)
      throws IOException {
    long size = file.size();
    for (long sent = 0; sent < size; sent += PROGRESS_BYTES) {
      long length = Math.min(PROGRESS_BYTES, size - sent);
      stream.send(file, sent, length);
      progress.accept(length);
    }
  }

  private static WriteOutcome adopt(LocalStore local, ObjectRef object, Path file)
      throws DamagedObjectException, InterruptedException {
    try {
      local.adopt(object, file);
      return WriteOutcome.newBuilder().addCopies(local.identity()).build();
    } catch (DamagedObjectException e) {
      throw e;
    } catch (IOException e) {
      return Chain.failure(local.identity().getPeer(), String.valueOf(e.getMessage()));
    }
  }

  /** One object's progress. */
  private final class Write {
    private final ObjectRef object;
    private final Place wish;
    private final @Nullable Path file;
    private final Chain.Content content;
    private final Map<String, Copy> copies = new LinkedHashMap<>();
    private final Map<String, String> failures = new LinkedHashMap<>();
    private int hastyTries;

    Write(ObjectRef object, Place wish, @Nullable Path file, Chain.Content content) {
      this.file = file;
      this.object = object;
      this.wish = wish;
      this.content = content;
    }

    /** Writes the copies that are lacking beside {@code have}, unless a target fails. */
    void send(Set<String> have) throws IOException, InterruptedException {
      List<Contact> targets =
          new ArrayList<>(placer.targets(wish, object.getSize(), have, failed()));
      LocalStore local = holders.local();
      // The floor that was asked for may have too few peers, and then this one is as good as any.
      if (file != null && local != null && targets.removeIf(holders::isSelf)) {
        record(adopt(local, object, file));
      }
      // A suspect is a target only if there is no other, and is then waited for.
      Set<String> suspects = holders.suspects().names();
      boolean hasty =
          hastyTries < HASTY_TRIES
              && targets.stream().map(Contact::getName).noneMatch(suspects::contains);
      hastyTries += hasty ? 1 : 0;
      try (var chain = new Chain(holders, object, targets, hasty)) {
        chain.send(content);
        WriteOutcome outcome = chain.outcome();
        if (hasty && outcome.hasFailure()) {
          // It is only a suspect, and is used again if need be.
          holders.suspects().add(outcome.getFailure().getPeer());
          outcome = outcome.toBuilder().clearFailure().build();
        }
        record(outcome);
      }
    }

    private synchronized Set<String> failed() {
      return Set.copyOf(failures.keySet());
    }

    /** Rises with each try that gets anywhere. */
    private int steps() {
      return copies.size() + failures.size() + hastyTries;
    }

    StoredObject complete() throws IOException, InterruptedException {
      while (copies.size() < COPIES) {
        int before = steps();
        try {
          send(copies.keySet());
        } catch (Refused refusal) {
          throw explained(refusal.reason(), String.valueOf(refusal.getMessage()));
        }
        boolean stuck = steps() == before || failures.size() >= MOST_FAILURES;
        if (stuck && copies.size() < COPIES) {
          throw explained(Refusal.Reason.UNAVAILABLE, "three copies could not be written");
        }
      }
      return StoredObject.newBuilder().setObject(object).addAllCopies(copies.values()).build();
    }

    synchronized void record(WriteOutcome outcome) {
      outcome.getCopiesList().forEach(copy -> copies.put(copy.getPeer(), copy));
      if (outcome.hasFailure()) {
        failures.put(outcome.getFailure().getPeer(), outcome.getFailure().getReason());
        holders.suspects().add(outcome.getFailure().getPeer());
      }
    }

    private Refused explained(Refusal.Reason reason, String message) {
      var text = new StringBuilder(message);
      failures.forEach((peer, why) -> text.append("; peer ").append(peer).append(": ").append(why));
      return new Refused(reason, text.toString());
    }
  }
}
