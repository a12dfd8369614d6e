package org.deskfarm.transfer;

import java.io.IOException;
import java.util.List;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.HolderFailure;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.TransferRequest;
import org.deskfarm.format.wire.WriteObject;
import org.deskfarm.format.wire.WriteOutcome;
import org.deskfarm.net.BulkStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends an object to the first of some targets, which passes it on to the rest. A target's failure
 * is never thrown: it is part of the outcome, so a holder can keep its own copy regardless.
 */
final class Chain implements AutoCloseable {
  private final Holders holders;
  private final List<Contact> targets;
  private @Nullable BulkStream stream;
  private String problem = "";

  Chain(Holders holders, ObjectRef object, List<Contact> targets, boolean hasty)
      throws IOException {
    this(holders, WriteObject.newBuilder().setObject(object).setHasty(hasty), targets);
  }

  /** To one target, which tells the coordinator of its copy. */
  static Chain announced(Holders holders, ObjectRef object, Contact target) throws IOException {
    var write = WriteObject.newBuilder().setObject(object).setAnnounce(true);
    return new Chain(holders, write, List.of(target));
  }

  private Chain(Holders holders, WriteObject.Builder write, List<Contact> targets)
      throws IOException {
    this.holders = holders;
    this.targets = targets;
    if (targets.isEmpty()) {
      return;
    }
    write.addAllOnward(targets.subList(1, targets.size()));
    var request = TransferRequest.newBuilder().setWrite(write);
    try {
      stream = holders.open(targets.getFirst(), request, write.getHasty());
    } catch (BulkStream.Broken e) {
      problem = String.valueOf(e.getMessage());
    }
  }

  /** Writes an object's bytes, or some of them. */
  interface Content {
    void sendTo(BulkStream stream) throws IOException;
  }

  void send(Content content) throws IOException {
    if (stream != null) {
      try {
        content.sendTo(stream);
      } catch (BulkStream.Broken e) {
        // If the target was only asleep, this tells it not to wait for the rest.
        close();
        problem = String.valueOf(e.getMessage());
      }
    }
  }

  /** Waits until each target has synced its copy or one has failed. */
  WriteOutcome outcome() throws IOException {
    return outcome(() -> {});
  }

  /** {@code excused} hears of each tick that a target has accounted for. */
  WriteOutcome outcome(Runnable excused) throws IOException {
    if (targets.isEmpty()) {
      return WriteOutcome.getDefaultInstance();
    }
    if (stream != null) {
      try {
        byte[] answer = stream.receiveMessage();
        while (answer.length == 0) {
          excused.run();
          answer = stream.receiveMessage();
        }
        return WriteOutcome.parseFrom(answer);
      } catch (BulkStream.Broken e) {
        problem = String.valueOf(e.getMessage());
      }
    }
    String target = targets.getFirst().getName();
    holders.chooser().complainOf(target);
    return failure(target, problem);
  }

  static WriteOutcome failure(String peer, String reason) {
    return WriteOutcome.newBuilder()
        .setFailure(HolderFailure.newBuilder().setPeer(peer).setReason(reason))
        .build();
  }

  @Override
  public void close() {
    if (stream != null) {
      stream.close();
      stream = null;
    }
  }
}
