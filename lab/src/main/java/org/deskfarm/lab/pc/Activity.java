package org.deskfarm.lab.pc;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StoreReply;
import org.deskfarm.format.wire.StoreRequest;

/**
 * What would be one thread of a process, with its helpers: requests, pauses and transfers that are
 * measured and interrupted together.
 */
final class Activity {
  final Station station;
  final Set<ModelTransfer> transfers = new LinkedHashSet<>();

  /** What the transfers that have ended moved. */
  long endedBytes;

  private boolean interrupted;

  Activity(Station station) {
    this.station = station;
  }

  long movedBytes() {
    long bytes = endedBytes;
    for (ModelTransfer transfer : transfers) {
      bytes += transfer.movedBytes();
    }
    return bytes;
  }

  void ask(StoreRequest.Builder request, Consumer<StoreReply> answered, Runnable failed) {
    station.ask(
        Request.newBuilder().setStore(request),
        reply -> unlessInterrupted(() -> answered.accept(reply.getStore())),
        () -> unlessInterrupted(failed));
  }

  void after(long millis, Runnable step) {
    station.loop.after(millis, () -> unlessInterrupted(step));
  }

  /** Nothing that it has begun calls back. */
  void interrupt() {
    interrupted = true;
    List.copyOf(transfers).forEach(ModelTransfer::cancel);
  }

  private void unlessInterrupted(Runnable step) {
    if (!interrupted) {
      step.run();
    }
  }
}
