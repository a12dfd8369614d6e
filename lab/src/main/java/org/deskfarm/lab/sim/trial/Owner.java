package org.deskfarm.lab.sim.trial;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.Move;
import org.deskfarm.format.wire.OpenFiles;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.WatchJob;

/** A user who makes, moves and removes files, one at a time, and keeps a receipt for each. */
final class Owner {
  private final Office office;
  private final Receipts receipts;
  private final User user;
  private final RandomGenerator random;

  Owner(Office office, Receipts receipts) {
    this.office = office;
    this.receipts = receipts;
    user = new User(office);
    random = user.station.loop.random();
    user.station.loop.execute(() -> user.putCode(_ -> pause()));
  }

  /** Whatever it was waiting for may or may not be done. */
  void vanish() {
    user.station.kill(true);
  }

  private void pause() {
    user.station.loop.after(random.nextLong(1_000), this::act);
  }

  private void act() {
    List<Receipt> held =
        receipts.all.stream().filter(each -> each.promised && each.settled).toList();
    int choice = held.isEmpty() ? 0 : random.nextInt(10);
    if (choice < 4) {
      put();
      return;
    }
    Receipt receipt = held.get(random.nextInt(held.size()));
    if (choice < 7) {
      runJob(receipt);
    } else if (choice < 8) {
      move(receipt);
    } else {
      remove(receipt);
    }
  }

  private void put() {
    Receipt receipt = receipts.open();
    user.put(
        receipt.name(),
        1 + random.nextInt(8),
        receipt.chunks,
        granted(reply -> receipts.acknowledged(receipt, reply)));
  }

  private void runJob(Receipt input) {
    Receipt output = receipts.open();
    output.records = office.contents.records(input.chunks);
    byte[] key = new byte[User.KEY.size()];
    random.nextBytes(key);
    var job =
        SubmitJob.newBuilder()
            .setProgram(new Code(Code.Kind.STEADY, 40 + random.nextLong(1_500)).toProgram())
            .setKey(ByteString.copyFrom(key))
            .addInputs(input.name())
            .setOutput(output.name())
            .setReducers(random.nextInt(4));
    user.submit(
        job,
        reply -> {
          if (reply.hasRefusal()) {
            pause();
          } else {
            watch(reply.getJob().getStatus().getJob(), output);
          }
        });
  }

  private void watch(long job, Receipt output) {
    var watch = WatchJob.newBuilder().setJob(job).setWaitMillis(1_000);
    user.ask(
        Request.newBuilder().setJob(JobRequest.newBuilder().setWatch(watch)),
        reply -> {
          JobState state = reply.getJob().getStatus().getState();
          if (state == JobState.COMMITTED) {
            user.ask(
                StoreRequest.newBuilder().setOpen(OpenFiles.newBuilder().setPath(output.name())),
                granted(
                    opened -> {
                      output.chunks.addAll(User.chunksIn(opened));
                      receipts.acknowledged(output, opened);
                    }));
          } else if (state == JobState.RUNNING && !reply.hasRefusal()) {
            watch(job, output);
          } else {
            pause();
          }
        });
  }

  private void move(Receipt receipt) {
    var move = Move.newBuilder().setFrom(receipt.name()).setTo(receipts.newName());
    receipt.names.add(move.getTo());
    change(receipt, StoreRequest.newBuilder().setMove(move), () -> {});
  }

  private void remove(Receipt receipt) {
    var remove = Remove.newBuilder().setPath(receipt.name()).setRecursive(true);
    receipt.promised = false;
    change(
        receipt,
        StoreRequest.newBuilder().setRemove(remove.setPurge(random.nextBoolean())),
        () -> receipt.removed = true);
  }

  private void change(Receipt receipt, StoreRequest.Builder request, Runnable made) {
    receipt.settled = false;
    user.ask(
        request,
        granted(
            reply -> {
              receipts.told(reply);
              receipt.settled = true;
              made.run();
            }));
  }

  private Consumer<Reply> granted(Consumer<Reply> then) {
    return reply -> {
      if (!reply.hasRefusal()) {
        then.accept(reply);
      }
      pause();
    };
  }
}
