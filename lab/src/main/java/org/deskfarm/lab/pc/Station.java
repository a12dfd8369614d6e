package org.deskfarm.lab.pc;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Releases;
import org.deskfarm.core.quorum.client.Caller;
import org.deskfarm.core.quorum.client.Directory;
import org.deskfarm.core.transfer.PeerChooser;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.lab.sim.VirtualLoop;
import org.deskfarm.lab.sim.VirtualNetwork;
import org.deskfarm.lab.sim.VirtualSeatDisk;
import org.jspecify.annotations.Nullable;

/**
 * One process, of a peer or a client, with its real way to the leader and modelled bulk streams.
 */
public final class Station {
  private static final long REQUEST_PATIENCE_MILLIS = 30_000;

  public final VirtualLoop loop;
  public final VirtualNetwork.Port port;
  public final VirtualSeatDisk.Mount mount;
  public final Directory directory;
  public final Caller caller;

  /** A client has neither. */
  public final @Nullable ModelPc pc;

  public final @Nullable ModelStorage storage;

  final World world;
  public final PeerChooser chooser;

  // The transfers that it began; the streams that it has opened, by the hash of the peer's name;
  // and those that it serves.
  final Set<ModelTransfer> transfers = new LinkedHashSet<>();
  private final Int2ObjectMap<List<ModelTransfer.Hop>> opened = new Int2ObjectOpenHashMap<>();
  final Set<ModelTransfer.Hop> served = new LinkedHashSet<>();

  private final String name;

  /** A client. */
  public Station(World world, String name, Identity identity, VirtualSeatDisk disk) {
    this(world, name, identity, disk, null);
  }

  Station(World world, ModelPc pc) {
    this(world, pc.name(), new Identity(Identity.Role.PEER, pc.name()), pc.seatDisk, pc);
  }

  private Station(
      World world, String name, Identity identity, VirtualSeatDisk disk, @Nullable ModelPc pc) {
    this.world = world;
    this.name = name;
    this.pc = pc;
    loop = new VirtualLoop(world.timeline());
    port = world.plugIn(loop, identity, name);
    mount = disk.mount(loop);
    directory = new Directory(loop, port, mount.memory(), world.seeds());
    caller =
        new Caller(
            loop,
            port,
            directory,
            pc != null && pc.info.hasRelease() ? pc.info.getRelease() : Releases.own());
    String floor = pc == null ? "" : pc.info.getContact().getFloor();
    chooser = new PeerChooser(floor, loop::now, loop.random(), _ -> false);
    storage = pc == null ? null : pc.newStorage(this);
  }

  public String name() {
    return name;
  }

  /** {@code noticed}: the others see its connections close. */
  public void kill(boolean noticed) {
    loop.kill();
    port.close(noticed);
    List.copyOf(transfers).forEach(ModelTransfer::cancel);
    served.forEach(noticed ? ModelTransfer.Hop::breakSoon : ModelTransfer.Hop::watch);
  }

  /** {@code failed} runs on a refusal, or if no leader answers. */
  public void ask(Request.Builder request, Consumer<Reply> answered, Runnable failed) {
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
   * Brings bytes from a holder, where {@code serve} runs. The answer is empty if the holder fails
   * or is silent.
   */
  public <T> void stream(
      Contact peer,
      long bytes,
      Function<ModelStorage, Optional<T>> serve,
      Consumer<Optional<T>> done) {
    List<Optional<T>> answer = new ArrayList<>();
    var transfer = new ModelTransfer(new Activity(this));
    transfer.open(this, peer, false, holder -> answer.add(serve.apply(holder))).reads(bytes);
    transfer.start(
        bytes, 0, broken -> done.accept(broken == null ? answer.getFirst() : Optional.empty()));
  }

  void opened(ModelTransfer.Hop hop) {
    opened.computeIfAbsent(hop.peer.hashCode(), _ -> new ArrayList<>(1)).add(hop);
  }

  void closed(ModelTransfer.Hop hop) {
    List<ModelTransfer.Hop> alike = opened.get(hop.peer.hashCode());
    if (alike != null && alike.remove(hop) && alike.isEmpty()) {
      opened.remove(hop.peer.hashCode());
    }
  }

  void fellSilent() {
    served.forEach(ModelTransfer.Hop::watch);
  }

  /** Gives up the streams to a peer, and prefers others for a while. */
  void avoid(String peer) {
    chooser.suspect(peer);
    for (ModelTransfer.Hop hop : opened.getOrDefault(peer.hashCode(), List.of())) {
      if (hop.peer.equals(peer)) {
        hop.breakSoon();
      }
    }
  }
}
