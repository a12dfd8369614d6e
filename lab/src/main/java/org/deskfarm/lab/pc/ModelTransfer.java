package org.deskfarm.lab.pc;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.deskfarm.format.wire.Contact;
import org.jspecify.annotations.Nullable;

/**
 * Bytes that move over some streams together: a read, a chained write or a sum. It breaks when a
 * peer's connection closes, when the leader calls a peer silent, or when patience runs out. A
 * sleeper that the bytes have reached still serves when it wakes, long after that.
 */
final class ModelTransfer {
  /** As {@code BulkStream} and {@code Patience} have them, if no peer is merely busy. */
  private static final long USUAL_PATIENCE_MILLIS = 4_000;

  private static final long LEARNED_PATIENCE_MILLIS = 1_250;

  /** Hears of the stream that broke, or null if none did. */
  interface Ending {
    void ended(@Nullable Hop broken);
  }

  /** One stream, from the process that opened it to a peer. */
  final class Hop {
    final Station from;
    final String peer;

    /** Null if no peer ran there when it was opened. */
    final @Nullable Station to;

    private final @Nullable ModelPc pc;
    private final boolean hasty;
    private final Predicate<ModelStorage> serve;
    private boolean cut;

    private Hop(Station from, Contact contact, boolean hasty, Predicate<ModelStorage> serve) {
      this.from = from;
      this.hasty = hasty;
      this.serve = serve;
      peer = contact.getName();
      pc = from.world.at(contact);
      to = pc != null && pc.up() ? pc.station() : null;
    }

    /** From the peer's disk. */
    void reads(long count) {
      receives(count);
      if (to != null) {
        route.readDisk(to, count);
      }
    }

    void receives(long count) {
      if (to != null) {
        route.calls(from, to);
        route.send(to, from, count);
      }
    }

    /** To the peer's disk. */
    void writes(long count) {
      if (to != null) {
        route.send(from, to, count);
        route.writeDisk(to, count);
      }
    }

    /** The process that opened it must be awake to notice, and alive to pass that on. */
    void breakSoon() {
      from.loop.after(1, () -> owner.loop.execute(this::broke));
    }

    /** The peer has fallen silent. */
    void watch() {
      long patience = (long) (from.chooser.leniency() * USUAL_PATIENCE_MILLIS);
      if (hasty) {
        patience =
            Math.min(patience, from.chooser.hastyPatienceMillis(peer, LEARNED_PATIENCE_MILLIS));
      }
      from.loop.after(
          patience,
          () -> {
            if (silent()) {
              breakSoon();
            }
          });
    }

    private void broke() {
      if (!from.loop.dead()) {
        end(this);
      }
    }

    private void begin() {
      from.opened(this);
      if (to != null) {
        to.served.add(this);
        cut = !owner.world.carriesStreams(from, to);
      }
      if (pc == null || pc.refusesConnections()) {
        breakSoon();
      } else if (silent()) {
        watch();
      }
    }

    private boolean silent() {
      return cut || to == null || to.loop.dead() || !requireNonNull(pc).awake();
    }

    private void close() {
      from.closed(this);
      if (to != null) {
        to.served.remove(this);
      }
    }
  }

  final World.Route route;

  /** The bytes that had moved when it ended. */
  long endedWith;

  private final Activity activity;
  private final Station owner;
  private final List<Hop> hops = new ArrayList<>(3);
  private Ending ending = _ -> {};
  private long bytes;
  private boolean over;

  ModelTransfer(Activity activity) {
    this.activity = activity;
    owner = activity.station;
    route = owner.world.newRoute(owner);
  }

  /**
   * Adds a stream. Once the bytes have moved, each stream's {@code serve} runs on its peer in turn,
   * until one returns false.
   */
  Hop open(Station from, Contact peer, boolean hasty, Predicate<ModelStorage> serve) {
    hops.add(new Hop(from, peer, hasty, serve));
    return hops.getLast();
  }

  /** {@code count} bytes are to enter or leave the process that began it. */
  void start(long count, long leastMillis, Ending then) {
    bytes = count;
    ending = then;
    owner.transfers.add(this);
    activity.transfers.add(this);
    hops.forEach(Hop::begin);
    if (hops.stream().allMatch(hop -> hop.to != null && !hop.cut)) {
      route.start(leastMillis, () -> serve(0));
    }
  }

  long movedBytes() {
    return (long) (bytes * route.progress());
  }

  /** Nobody hears how it ended. */
  void cancel() {
    over = true;
    endedWith = movedBytes();
    activity.endedBytes += endedWith;
    activity.transfers.remove(this);
    owner.transfers.remove(this);
    hops.forEach(Hop::close);
    route.cancel();
  }

  private void serve(int number) {
    if (number == hops.size()) {
      owner.loop.after(1, () -> end(null));
      return;
    }
    Hop hop = hops.get(number);
    Station to = requireNonNull(hop.to);
    if (owner.world.carriesStreams(hop.from, to)) {
      to.loop.execute(
          () -> serve(hop.serve.test(requireNonNull(to.storage)) ? number + 1 : hops.size()));
    } else {
      bytes = number == 0 ? 0 : bytes;
      hop.cut = true;
      hop.watch();
    }
  }

  private void end(@Nullable Hop broken) {
    if (!over) {
      cancel();
      ending.ended(broken);
    }
  }
}
