package org.deskfarm.lab.sim.trial;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.quorum.client.Caller;
import org.deskfarm.core.quorum.client.Directory;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.lab.sim.VirtualLoop;
import org.deskfarm.lab.sim.VirtualNetwork;
import org.deskfarm.lab.sim.VirtualSeatDisk;

/**
 * One process, of a peer or a client, with its real way to the leader and modelled bulk streams.
 */
final class Station {
  private static final long REQUEST_PATIENCE_MILLIS = 30_000;
  private static final long STREAM_PATIENCE_MILLIS = 3_000;
  private static final long BYTES_PER_MILLI = 100_000;

  final Office office;
  final VirtualLoop loop;
  final VirtualNetwork.Port port;
  final VirtualSeatDisk.Mount mount;
  final Directory directory;
  final Caller caller;
  private final String name;
  private final Set<Exchange<?>> exchanges = new LinkedHashSet<>();

  Station(Office office, String name, Identity identity, VirtualSeatDisk disk) {
    this.office = office;
    this.name = name;
    loop = new VirtualLoop(office.timeline);
    port = office.network.attach(loop, identity);
    office.wiring.plugIn(port, name);
    mount = disk.mount(loop);
    directory = new Directory(loop, port, mount.memory(), office.seeds);
    caller = new Caller(loop, port, directory);
  }

  String name() {
    return name;
  }

  void kill(boolean noticed) {
    loop.kill();
    port.close(noticed);
  }

  /** {@code failed} runs on a refusal, or if no leader answers. */
  void ask(Request.Builder request, Consumer<Reply> answered, Runnable failed) {
    caller.ask(
        request,
        REQUEST_PATIENCE_MILLIS,
        reply -> {
          if (reply.hasRefusal()) {
            failed.run();
          } else {
            answered.accept(reply);
          }
        },
        _ -> failed.run());
  }

  /**
   * Moves bytes to or from a holder, where {@code serve} runs. The answer is empty if the holder
   * fails or is silent. A sleeper still serves when it wakes, long after this end has given up.
   */
  <T> void stream(
      Contact peer,
      long bytes,
      Function<ModelStorage, Optional<T>> serve,
      Consumer<Optional<T>> done) {
    var exchange = new Exchange<>(peer.getName(), done);
    exchanges.add(exchange);
    long millis = 1 + loop.random().nextLong(1 + 2 * bytes / BYTES_PER_MILLI);
    Pc holder = office.at(peer);
    loop.after(
        holder == null ? 1 : millis + STREAM_PATIENCE_MILLIS, () -> exchange.end(Optional.empty()));
    if (holder != null) {
      ModelStorage storage = holder.storage();
      VirtualLoop far = holder.station().loop;
      Runnable arrive =
          () -> {
            if (connected(peer)) {
              Optional<T> answer = serve.apply(storage);
              loop.after(1, () -> exchange.end(answer));
            }
          };
      loop.after(millis, () -> far.execute(arrive));
    }
  }

  /** Gives up the streams to a peer. */
  void avoid(String peer) {
    for (Exchange<?> exchange : exchanges) {
      if (exchange.peer.equals(peer)) {
        loop.execute(() -> exchange.end(Optional.empty()));
      }
    }
  }

  /**
   * Starts a step for each item at once, and runs {@code then} when all have said that they are
   * done.
   */
  static <T> void together(Collection<T> items, BiConsumer<T, Runnable> step, Runnable then) {
    var left = new AtomicInteger(items.size() + 1);
    Runnable done =
        () -> {
          if (left.decrementAndGet() == 0) {
            then.run();
          }
        };
    List.copyOf(items).forEach(item -> step.accept(item, done));
    done.run();
  }

  private boolean connected(Contact peer) {
    return !office.dropsStreams(name())
        && !office.dropsStreams(peer.getName())
        && office.wiring.reaches(name(), peer.getName())
        && office.wiring.reaches(peer.getName(), name());
  }

  private final class Exchange<T> {
    final String peer;
    private final Consumer<Optional<T>> done;

    Exchange(String peer, Consumer<Optional<T>> done) {
      this.peer = peer;
      this.done = done;
    }

    void end(Optional<T> answer) {
      if (exchanges.remove(this)) {
        done.accept(answer);
      }
    }
  }
}
