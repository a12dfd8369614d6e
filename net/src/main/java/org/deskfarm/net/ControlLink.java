package org.deskfarm.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Network.Receiver;
import org.deskfarm.core.quorum.log.RequestKinds;
import org.deskfarm.format.wire.Message;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One control connection. A frame is a four-byte length and a {@link Message}. An empty frame is a
 * receipt, sent by an end that has read something and has nothing to say, or a {@link #pulseIfLate
 * pulse}.
 *
 * <p>A link that gets no receipt for {@link #PATIENCE_TICKS} closes. That is far too slow to detect
 * failures, which heartbeats do; it spares a healed network the minutes of TCP's back-off.
 */
final class ControlLink extends ByteToMessageDecoder implements Link {

  static final AttributeKey<Long> GENERATION = AttributeKey.valueOf("generation");
  static final AttributeKey<Long> EXPIRY = AttributeKey.valueOf("expiry");

  private static final Logger log = LoggerFactory.getLogger(ControlLink.class);
  private static final int TICK_SECONDS = 5;
  private static final int PATIENCE_TICKS = 4;
  private static final int IDLE_TICKS = 600 / TICK_SECONDS;

  private static final long PULSE_MILLIS = 150;

  /** What a write adds on the wire: its headers, TLS's record, and the acknowledgement. */
  private static final int PACKET_BYTES = 160;

  private record Unsent(Message message, Backlogs.Room room) {}

  private final Identity remote;
  private final TrunkPacers pacers;
  private final Loop loop;
  private final Supplier<@Nullable Receiver> receiver;
  private final Backlogs.Account backlog;
  private volatile long pulsedAtNanos = System.nanoTime() - Long.MAX_VALUE / 2;

  // Guarded by this.
  private List<Unsent> outbox = new ArrayList<>();
  private @Nullable Channel channel;
  private boolean broken;
  private @Nullable Future<?> pulses;

  // The connection's thread alone uses these.
  private boolean owesReceipt;
  private boolean spoke;
  private boolean fromASeat;
  private boolean awaitsReceipt;
  private int quietTicks;
  private long partReceiptAtNanos = pulsedAtNanos;
  private String remoteFloor;

  /** {@code remoteFloor} is empty if it isn't known. */
  ControlLink(
      Identity remote,
      String remoteFloor,
      TrunkPacers pacers,
      Backlogs backlogs,
      Loop loop,
      Supplier<@Nullable Receiver> receiver) {
    this.remoteFloor = remoteFloor;
    this.pacers = pacers;
    backlog = backlogs.new Account();
    this.remote = remote;
    this.loop = loop;
    this.receiver = receiver;
  }

  @Override
  public Identity remote() {
    return remote;
  }

  @Override
  public long generation() {
    return ofCertificate(GENERATION);
  }

  @Override
  public long expiryMillis() {
    return ofCertificate(EXPIRY);
  }

  private synchronized long ofCertificate(AttributeKey<Long> fact) {
    return channel == null ? 0 : Objects.requireNonNullElse(channel.attr(fact).get(), 0L);
  }

  @Override
  public synchronized String host() {
    return channel != null && channel.remoteAddress() instanceof InetSocketAddress address
        ? address.getAddress().getHostAddress()
        : "";
  }

  @Override
  public synchronized void send(Message message) {
    int size = message.getSerializedSize();
    if (size > MAX_MESSAGE_BYTES) {
      log.error("Dropping a {} of {} bytes for {}", message.getKindCase(), size, remote.name());
      return;
    }
    Backlogs.Room room = backlog.take(size, isOfTheSeats(message));
    if (room == null) {
      return;
    }
    outbox.add(new Unsent(message, room));
    Channel ready = channel;
    if (ready != null && outbox.size() == 1) {
      ready.eventLoop().execute(() -> drain(ready));
    }
  }

  @Override
  public synchronized void pulseIfLate() {
    Channel to = channel;
    if (to != null && !broken) {
      stopPulses();
      Future<?> started =
          to.eventLoop()
              .scheduleWithFixedDelay(
                  () -> sendEmptyFrame(to), 2 * PULSE_MILLIS, PULSE_MILLIS, MILLISECONDS);
      pulses = started;
      // A loop that gets this far without another heartbeat has none to send.
      loop.after(2 * PULSE_MILLIS, () -> started.cancel(false));
    }
  }

  @Override
  public boolean pulsedWithin(long millis) {
    return System.nanoTime() - pulsedAtNanos <= MILLISECONDS.toNanos(millis);
  }

  private void stopPulses() {
    if (pulses != null) {
      pulses.cancel(false);
    }
  }

  private static void sendEmptyFrame(Channel to) {
    var _ = to.writeAndFlush(to.alloc().directBuffer(Integer.BYTES).writeInt(0));
  }

  synchronized boolean isBroken() {
    return broken;
  }

  synchronized void markBroken() {
    if (!broken) {
      broken = true;
      outbox.clear();
      backlog.close();
      stopPulses();
      tell(listener -> listener.broken(this));
    }
  }

  @Override
  public synchronized void handlerAdded(ChannelHandlerContext context) {
    Channel ready = context.channel();
    channel = ready;
    ready.eventLoop().execute(() -> drain(ready));
    var ticks =
        ready
            .eventLoop()
            .scheduleWithFixedDelay(() -> tick(ready), TICK_SECONDS, TICK_SECONDS, SECONDS);
    ready
        .closeFuture()
        .addListener(
            _ -> {
              ticks.cancel(false);
              markBroken();
            });
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> decoded)
      throws IOException {
    awaitsReceipt = false;
    quietTicks = 0;
    if (in.readableBytes() < Integer.BYTES) {
      return;
    }
    int size = in.getInt(in.readerIndex());
    if (size < 0 || size > MAX_MESSAGE_BYTES) {
      in.skipBytes(in.readableBytes());
      throw new CorruptedFrameException(remote.name() + " sent a frame of " + size + " bytes");
    }
    owesReceipt |= size > 0;
    if (in.readableBytes() - Integer.BYTES >= size) {
      ByteBuf frame = in.skipBytes(Integer.BYTES).readSlice(size);
      if (size > 0) {
        Message message = Message.parseFrom(frame.nioBuffer());
        locate(message);
        deliver(context.channel(), message, size);
        // No handler wants it, but a decoder that passes nothing on reads on despite a pause.
        decoded.add(message);
      } else {
        pulsedAtNanos = System.nanoTime();
      }
    } else if (System.nanoTime() - partReceiptAtNanos >= MILLISECONDS.toNanos(PULSE_MILLIS)) {
      partReceiptAtNanos = System.nanoTime();
      pulsedAtNanos = partReceiptAtNanos;
      sendEmptyFrame(context.channel());
    }
  }

  /** The first messages on a link that the other end opened say where that is. */
  private void locate(Message message) {
    if (remoteFloor.isEmpty()) {
      remoteFloor =
          switch (message.getKindCase()) {
            case HELLO -> message.getHello().getInfo().getContact().getFloor();
            case SEAT -> message.getSeat().getSender().getFloor();
            default -> message.getWhoLeads().getSender().getFloor();
          };
    }
  }

  @Override
  public String toString() {
    return "link to " + remote.name();
  }

  private static boolean isOfTheSeats(Message message) {
    return message.hasSeat() || message.getRecovery().hasKept();
  }

  private void deliver(Channel from, Message message, int size) {
    fromASeat |= isOfTheSeats(message) && remote.role() == Identity.Role.PEER;
    if (!backlog.received(size, fromASeat) && from.config().isAutoRead()) {
      from.config().setAutoRead(false);
      loop.execute(() -> from.config().setAutoRead(true));
    }
    Optional<Message> believed =
        from.hasAttr(Seatless.MARK) ? Seatless.credible(message) : Optional.of(message);
    lane(message)
        .execute(
            () -> {
              backlog.delivered(size);
              Receiver listener = receiver.get();
              if (listener != null && believed.isPresent()) {
                listener.receive(this, believed.get());
              }
            });
  }

  private Executor lane(Message message) {
    if (isOfTheSeats(message)) {
      // Behind a new leader's backlog each commit took seconds, and the seats ran out meanwhile.
      return loop::executeFirst;
    }
    boolean pressing =
        remote.role() != Identity.Role.PEER
            && (message.hasWhoLeads() || RequestKinds.isPressing(message.getRequest()));
    return pressing ? loop::executeSoon : loop;
  }

  private void tell(Consumer<Receiver> event) {
    loop.execute(
        () -> {
          Receiver listener = receiver.get();
          if (listener != null) {
            event.accept(listener);
          }
        });
  }

  private void drain(Channel to) {
    List<Unsent> batch;
    synchronized (this) {
      batch = outbox;
      outbox = new ArrayList<>();
    }
    try {
      long bytes = PACKET_BYTES;
      for (Unsent each : batch) {
        bytes += each.message.getSerializedSize();
        Backlogs.Room room = each.room;
        to.write(encode(to, each.message)).addListener(_ -> backlog.sent(room));
        owesReceipt = false;
        spoke = true;
        if (!awaitsReceipt) {
          awaitsReceipt = true;
          quietTicks = 0;
        }
      }
      pacers.sentControl(remoteFloor, bytes);
      to.flush();
    } catch (OutOfMemoryError e) {
      to.pipeline().fireExceptionCaught(e);
    }
  }

  static ByteBuf encode(Channel to, Message message) {
    // Protobuf checks each byte that it writes to a direct buffer, which costs more than a copy.
    byte[] body = message.toByteArray();
    return to.alloc()
        .directBuffer(Integer.BYTES + body.length)
        .writeInt(body.length)
        .writeBytes(body);
  }

  /** Counts ticks, not time, so that a process that was itself asleep blames nobody. */
  private void tick(Channel to) {
    // An end that has just spoken is likely to again, which is receipt enough.
    if (owesReceipt && !spoke) {
      owesReceipt = false;
      sendEmptyFrame(to);
    }
    spoke = false;
    if (++quietTicks > (awaitsReceipt ? PATIENCE_TICKS : IDLE_TICKS)) {
      var _ = to.close();
    }
  }
}
