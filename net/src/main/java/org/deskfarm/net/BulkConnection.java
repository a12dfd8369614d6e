package org.deskfarm.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.deskfarm.core.env.Identity;
import org.jspecify.annotations.Nullable;

/**
 * Carries many streams over one connection. Each frame has a header of a kind (one byte), a stream
 * and a count (four bytes each); only OPEN and DATA have a body, of that many bytes. The end that
 * connected opens the streams.
 *
 * <p>While streams are open each end pings twice a second from its I/O thread, so silence means a
 * frozen or unreachable PC, never a slow disk or a slow link.
 */
final class BulkConnection extends ChannelInboundHandlerAdapter {
  /** The body is the path of the opener's floor, so that the other end can pace what it sends. */
  static final byte OPEN = 0;

  static final byte DATA = 1;

  /** The reader has taken {@code count} bytes, so the writer may send as many more. */
  static final byte CREDIT = 2;

  static final byte CLOSE = 3;

  /** The count is a clock reading, which the PONG gives back. */
  static final byte PING = 4;

  static final byte PONG = 5;

  static final int HEADER_BYTES = 9;
  static final int MAX_STREAMS = 1024;

  private static final int LONGEST_FLOOR_BYTES = 4096;
  private static final int PING_MILLIS = 500;
  private static final int CLOCK_MASK = BulkStream.WINDOW_BYTES - 1;
  private static final int IDLE_MILLIS = 10 * 60_000;

  /** An OPEN whose body is still arriving. */
  private record Opening(int stream, ByteBuffer floor) {}

  private final Identity remote;
  private final Patience patience;
  private final TrunkPacers pacers;
  private final @Nullable Consumer<BulkStream> server;
  private final Consumer<BulkConnection> onFailure;
  private final AtomicLong reads = new AtomicLong();
  private final Runnable flush = this::flush;
  private volatile boolean doubted;
  private volatile boolean onProbation;

  // Guarded by this.
  private final Map<Integer, BulkStream> streams = new HashMap<>();
  private final List<ByteBuf> unsent = new ArrayList<>();
  private @Nullable Channel channel;
  private @Nullable String failure;
  private int nextStream;
  private boolean flushDue;
  private boolean used;
  private boolean pinging;
  private String remoteFloor = "";

  // The connection's thread alone uses these.
  private final ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
  private final List<BulkStream> fed = new ArrayList<>();
  private final List<BulkStream> unserved = new ArrayList<>();
  private @Nullable BulkStream receiving;
  private @Nullable Opening opening;
  private int bodyLeft;
  private boolean owesPing;

  /** {@code server} takes the streams that the other end opens, and is null if this end opens. */
  BulkConnection(
      Identity remote,
      Patience patience,
      TrunkPacers pacers,
      @Nullable Consumer<BulkStream> server,
      Consumer<BulkConnection> onFailure) {
    this.remote = remote;
    this.patience = patience;
    this.pacers = pacers;
    this.server = server;
    this.onFailure = onFailure;
  }

  Identity remote() {
    return remote;
  }

  /** Changes whenever anything arrives. */
  long reads() {
    return reads.get();
  }

  /** A stream has given up after this much silence. */
  void wasSilent(Duration silence) {
    doubted = true;
    if (silence.compareTo(patience.usual()) >= 0) {
      fail("it is silent");
    }
  }

  private void heard() {
    reads.incrementAndGet();
    if (doubted) {
      doubted = false;
      patience.falseAlarm();
    }
  }

  /** Whether a stream may be opened. If so, the connection is no longer idle. */
  synchronized boolean reserve() {
    used = true;
    return failure == null;
  }

  /** The other end hears of the stream with its first bytes, or else with the next ping. */
  BulkStream open(Duration patience, String floor) throws IOException {
    BulkStream stream;
    synchronized (this) {
      if (streams.size() >= MAX_STREAMS) {
        throw new IOException(MAX_STREAMS + " streams to " + remote.name() + " are already open");
      }
      stream = register(nextStream++, patience, floor);
      if (channel != null) {
        announce(stream);
      }
      if (failure != null) {
        stream.end(failure);
      }
    }
    try {
      stream.awaitConnection();
      return stream;
    } catch (IOException e) {
      stream.close();
      throw e;
    }
  }

  /** A buffer with the header of a frame, and room for its body. */
  static ByteBuf frame(byte kind, int stream, int count) {
    return Buffers.SHARED
        .directBuffer(HEADER_BYTES + (kind == DATA || kind == OPEN ? count : 0))
        .writeByte(kind)
        .writeInt(stream)
        .writeInt(count);
  }

  /** Frames leave in the order of the calls, whichever threads make them. */
  synchronized void write(ByteBuf frame, boolean atOnce) {
    if (channel == null || failure != null) {
      frame.release();
      return;
    }
    queue(frame);
    if (atOnce) {
      flushSoon();
    }
  }

  synchronized void flushSoon() {
    if (!flushDue && channel != null && !unsent.isEmpty()) {
      flushDue = true;
      channel.eventLoop().execute(flush);
    }
  }

  /** Small frames that have piled up share a TLS record. */
  private void queue(ByteBuf frame) {
    if (!unsent.isEmpty() && frame.readableBytes() <= unsent.getLast().writableBytes()) {
      unsent.getLast().writeBytes(frame);
      frame.release();
    } else {
      unsent.add(frame);
    }
  }

  /** Frames that have piled up share a packet. */
  private void flush() {
    List<ByteBuf> frames;
    Channel to;
    synchronized (this) {
      to = requireNonNull(channel);
      frames = List.copyOf(unsent);
      unsent.clear();
      flushDue = false;
    }
    for (ByteBuf frame : frames) {
      to.write(frame).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }
    to.flush();
  }

  void signal(byte kind, int stream, int count) {
    write(frame(kind, stream, count), true);
  }

  synchronized void close(BulkStream stream) {
    if (streams.remove(stream.id(), stream)) {
      signal(CLOSE, stream.id(), 0);
    }
    flushSoon();
  }

  /**
   * Ends all the streams. A peer that seems asleep is often only slow, and every handshake would
   * make it slower, so the connection is kept unless it stays silent.
   */
  synchronized void callOff() {
    List.copyOf(streams.values()).forEach(stream -> stream.abandon("transfers were called off"));
    if (channel != null && !onProbation) {
      onProbation = true;
      long readsBefore = reads();
      signal(PING, 0, clock());
      var _ =
          channel
              .eventLoop()
              .schedule(() -> endProbation(readsBefore), patience.usual().toMillis(), MILLISECONDS);
    }
  }

  private void endProbation(long readsBefore) {
    onProbation = false;
    if (reads() == readsBefore) {
      fail("it is silent");
    }
  }

  /** Ends the connection and all its streams. Only the first reason counts. */
  void fail(String reason) {
    synchronized (this) {
      if (failure != null) {
        return;
      }
      failure = reason;
      streams.values().forEach(stream -> stream.end(reason));
      streams.clear();
      if (!flushDue) {
        unsent.forEach(ByteBuf::release);
        unsent.clear();
      }
      if (channel != null) {
        var _ = channel.close();
      }
    }
    onFailure.accept(this);
  }

  @Override
  public synchronized void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
    if (failure != null) {
      var _ = context.close();
      return;
    }
    heard();
    streams.values().forEach(this::announce);
    startPinging();
    // The end that opens streams gives up first, so that it never opens one on a closing line.
    long period = server == null ? IDLE_MILLIS / 2 : IDLE_MILLIS * 2;
    Future<?> idleCheck =
        context.executor().scheduleWithFixedDelay(this::closeIfIdle, period, period, MILLISECONDS);
    context.channel().closeFuture().addListener(_ -> idleCheck.cancel(false));
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    channelReadComplete(context);
    fail("the connection closed");
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    ByteBuf in = (ByteBuf) bytes;
    heard();
    try {
      while (in.isReadable()) {
        if (bodyLeft > 0) {
          readBody(in);
        } else {
          readHeader(in);
        }
      }
    } catch (CorruptedFrameException e) {
      fail("it broke the protocol");
      throw e;
    } finally {
      in.release();
    }
  }

  /** Threads are woken only now, when they will find all that has come. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    for (BulkStream stream : fed) {
      stream.wakeReader();
    }
    fed.clear();
    for (BulkStream stream : unserved) {
      requireNonNull(server).accept(stream);
    }
    unserved.clear();
  }

  /** Hands on slices of what TLS decrypted, so that a body is never copied to be reassembled. */
  private void readBody(ByteBuf in) {
    int length = Math.min(bodyLeft, in.readableBytes());
    bodyLeft -= length;
    if (opening != null) {
      ByteBuffer floor = opening.floor;
      in.readBytes(floor.limit(floor.position() + length));
      acceptOnceWhole(opening);
      return;
    }
    if (receiving != null) {
      receiving.arrived(in.readSlice(length));
      if (fed.isEmpty() || !fed.getLast().equals(receiving)) {
        fed.add(receiving);
      }
      return;
    }
    // The stream is closed here, but the next one's OPEN may be behind this on a slow link.
    in.skipBytes(length);
    owesPing = true;
    startPinging();
  }

  private void readHeader(ByteBuf in) {
    in.readBytes(header.limit(Math.min(HEADER_BYTES, header.position() + in.readableBytes())));
    if (header.position() == HEADER_BYTES) {
      header.flip();
      dispatch(header.get(), header.getInt(), header.getInt());
      header.clear();
    }
  }

  private synchronized void dispatch(byte kind, int id, int count) {
    if (count < 0 || count > BulkStream.WINDOW_BYTES) {
      throw new CorruptedFrameException(remote.name() + " sent a count of " + count);
    }
    // Frames may still come for a stream that this end has closed.
    BulkStream stream = streams.get(id);
    switch (kind) {
      case OPEN -> {
        if (server == null
            || stream != null
            || streams.size() >= MAX_STREAMS
            || count > LONGEST_FLOOR_BYTES) {
          throw new CorruptedFrameException(remote.name() + " may not open stream " + id);
        }
        opening = new Opening(id, ByteBuffer.allocate(count));
        bodyLeft = count;
        acceptOnceWhole(opening);
      }
      case DATA -> {
        receiving = stream;
        bodyLeft = count;
      }
      case CREDIT -> {
        if (stream != null) {
          stream.credit(count);
        }
      }
      case CLOSE -> {
        if (stream != null) {
          streams.remove(id);
          stream.end("it closed the stream");
        }
      }
      case PING -> signal(PONG, 0, count);
      case PONG -> pacers.roundTrip(remoteFloor, (clock() - count) & CLOCK_MASK);
      default -> throw new CorruptedFrameException(remote.name() + " sent a frame of kind " + kind);
    }
  }

  private synchronized void acceptOnceWhole(Opening open) {
    if (bodyLeft == 0) {
      opening = null;
      if (failure == null) {
        BulkStream opened =
            register(open.stream, patience.usual(), UTF_8.decode(open.floor.flip()).toString());
        opened.connected();
        unserved.add(opened);
      }
    }
  }

  private void announce(BulkStream stream) {
    if (stream.id() == 0) {
      // Ahead of any data, so that the link's delay without a queue is known.
      signal(PING, 0, clock());
    }
    if (failure == null) {
      byte[] floor = pacers.floor.getBytes(UTF_8);
      queue(frame(OPEN, stream.id(), floor.length).writeBytes(floor));
    }
    stream.connected();
  }

  private static int clock() {
    return (int) (NANOSECONDS.toMillis(System.nanoTime()) & CLOCK_MASK);
  }

  private synchronized BulkStream register(int id, Duration patience, String floor) {
    var stream = new BulkStream(this, id, patience, pacers.towards(floor));
    remoteFloor = floor;
    streams.put(id, stream);
    used = true;
    startPinging();
    return stream;
  }

  private synchronized void startPinging() {
    if (!pinging && channel != null) {
      pinging = true;
      var _ = channel.eventLoop().schedule(this::ping, PING_MILLIS, MILLISECONDS);
    }
  }

  private synchronized void ping() {
    pinging = false;
    if (failure == null && (owesPing || !streams.isEmpty())) {
      owesPing = false;
      signal(PING, 0, clock());
      startPinging();
    }
  }

  private void closeIfIdle() {
    synchronized (this) {
      if (used || !streams.isEmpty()) {
        used = false;
        return;
      }
    }
    fail("the connection was idle");
  }
}
