package org.deskfarm.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.WritableByteChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.deskfarm.core.env.Identity;
import org.jspecify.annotations.Nullable;

/**
 * A two-way pipe of bytes to another process, with blocking calls meant for virtual threads. One
 * thread may send while another receives, and any may close. Where sends and receives are cut
 * doesn't matter, except that a message must be received as a message.
 *
 * <p>A send returns once its bytes are queued, and waits while the reader is {@link #WINDOW_BYTES}
 * behind. Once the other end has closed, sends fail, but what it sent first can still be received.
 * A call that waits throws {@link Broken} after four seconds of silence from the other process, or
 * after five minutes in which a live one doesn't move this stream. If interrupted, it throws {@link
 * InterruptedIOException} and leaves the flag set.
 */
public final class BulkStream implements Closeable {
  /** The other end or the network failed, as opposed to a local file. */
  public static final class Broken extends IOException {
    Broken(Identity remote, String reason) {
      super("lost " + remote.name() + ": " + reason);
    }
  }

  public static final int MAX_MESSAGE_BYTES = 16_000_000;

  /** This much silence ends a connection, with all its streams. */
  static final Duration PATIENCE = Duration.ofSeconds(4);

  static final int WINDOW_BYTES = 1024 * 1024;

  /** With its header, a frame fills eight TLS records. */
  public static final int BODY_BYTES = 128 * 1024 - BulkConnection.HEADER_BYTES;

  /**
   * Waking a reader costs more than a TLS record does. The writer always has credit for this much.
   */
  private static final int WAKING_BYTES = WINDOW_BYTES / 4;

  private static final int TICK_MILLIS = 250;
  private static final int STUCK_TICKS = 300_000 / TICK_MILLIS;

  private final BulkConnection connection;
  private final int id;
  private final Duration patience;

  /** Null unless the stream crosses between floors. */
  private final @Nullable TrunkPacer pacer;

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();

  // Guarded by lock, which is never held while calling the connection.
  private final Queue<ByteBuf> inbox = new ArrayDeque<>();
  private boolean connected;
  private boolean closed;
  private @Nullable String ended;
  private long maySend = WINDOW_BYTES;
  private long mayArrive = WINDOW_BYTES;

  /**
   * What must still arrive before a waiting reader is woken. At each tick it takes what it finds.
   */
  private long awaitedBytes;

  // The receiving thread alone uses this.
  private int uncredited;

  BulkStream(BulkConnection connection, int id, Duration patience, @Nullable TrunkPacer pacer) {
    this.pacer = pacer;
    this.connection = connection;
    this.id = id;
    this.patience = patience;
  }

  /** Who is at the other end, as their certificate says. */
  public Identity remote() {
    return connection.remote();
  }

  public void sendMessage(byte[] message) throws IOException {
    if (message.length > MAX_MESSAGE_BYTES) {
      throw new IOException("a message of " + message.length + " bytes is too long to send");
    }
    var framed = ByteBuffer.allocate(Integer.BYTES + message.length);
    send(framed.putInt(message.length).put(message).flip());
  }

  public byte[] receiveMessage() throws IOException {
    var prefix = ByteBuffer.allocate(Integer.BYTES);
    receive(prefix);
    int length = prefix.getInt(0);
    if (length < 0 || length > MAX_MESSAGE_BYTES) {
      throw new Broken(remote(), "it sent a message of " + length + " bytes");
    }
    byte[] message = new byte[length];
    receive(ByteBuffer.wrap(message));
    return message;
  }

  /** Sends all that remains in {@code source}, which may be reused on return. */
  public void send(ByteBuffer source) throws IOException {
    while (source.hasRemaining()) {
      int length = reserve(source.remaining());
      ByteBuf frame = BulkConnection.frame(BulkConnection.DATA, id, length);
      connection.write(frame.writeBytes(source.slice(source.position(), length)));
      source.position(source.position() + length);
    }
  }

  /** Sends a region of a file, leaving the file's own position alone. */
  public void send(FileChannel file, long position, long length) throws IOException {
    for (long end = position + length; position < end; ) {
      int size = reserve(end - position);
      ByteBuf frame = BulkConnection.frame(BulkConnection.DATA, id, size);
      try {
        ByteBuffer body = frame.nioBuffer(BulkConnection.HEADER_BYTES, size).slice();
        while (body.hasRemaining()) {
          if (file.read(body, position + body.position()) < 0) {
            throw new EOFException("the file ends before byte " + end);
          }
        }
        connection.write(frame.writerIndex(BulkConnection.HEADER_BYTES + size).retain());
      } finally {
        frame.release();
      }
      position += size;
    }
  }

  /** Fills all that remains in {@code target}. */
  public void receive(ByteBuffer target) throws IOException {
    receive(target.remaining(), target::put);
  }

  /** Writes the next {@code length} bytes to a blocking channel. */
  public void receive(WritableByteChannel target, long length) throws IOException {
    receive(
        length,
        piece -> {
          while (piece.hasRemaining()) {
            target.write(piece);
          }
        });
  }

  /** Takes bytes where they lie, in a buffer that is only valid during the call. */
  public interface Sink {
    void accept(ByteBuffer piece) throws IOException;
  }

  /** Passes the next {@code length} bytes to {@code sink} as they arrive, without copying them. */
  public void receive(long length, Sink sink) throws IOException {
    while (length > 0) {
      ByteBuf piece = take(length);
      int size = piece.readableBytes();
      try {
        sink.accept(piece.nioBuffer());
      } finally {
        piece.release();
      }
      length -= size;
      consumed(size);
    }
  }

  /** Never blocks. What was sent is still delivered; what was not yet received is dropped. */
  @Override
  public void close() {
    change(
        () -> {
          closed = true;
          inbox.forEach(ByteBuf::release);
          inbox.clear();
        });
    end("the stream was closed here");
    connection.close(this);
  }

  int id() {
    return id;
  }

  boolean crossesFloors() {
    return pacer != null;
  }

  void connected() {
    change(() -> connected = true);
  }

  void awaitConnection() throws IOException {
    await(() -> connected, () -> true);
  }

  void arrived(ByteBuf piece) {
    if (pacer != null) {
      pacer.received(piece.readableBytes());
    }
    lock.lock();
    try {
      mayArrive -= piece.readableBytes();
      if (mayArrive < 0) {
        throw new CorruptedFrameException(remote().name() + " sent more than it may");
      }
      awaitedBytes -= piece.readableBytes();
      if (!closed) {
        inbox.add(piece.retain());
      }
      if (awaitedBytes <= 0) {
        changed.signalAll();
      }
    } finally {
      lock.unlock();
    }
  }

  void credit(int bytes) {
    change(() -> maySend += bytes);
  }

  void end(String reason) {
    change(() -> ended = ended == null ? reason : ended);
  }

  /** Waits for leave to send some of {@code wanted} bytes, and returns how many. */
  private int reserve(long wanted) throws IOException {
    int most = (int) Math.min(wanted, BODY_BYTES);
    await(() -> ended == null && maySend >= most, () -> true);
    try {
      int size = pacer == null ? most : pacer.admit(most);
      change(() -> maySend -= size);
      return size;
    } catch (InterruptedException _) {
      throw interrupted();
    }
  }

  private ByteBuf take(long most) throws IOException {
    return await(
        () -> {
          awaitedBytes = Math.min(most, WAKING_BYTES);
          return !inbox.isEmpty();
        },
        () ->
            inbox.element().readableBytes() <= most
                ? inbox.remove()
                : inbox.element().readRetainedSlice((int) most));
  }

  private void consumed(int bytes) {
    uncredited += bytes;
    if (uncredited >= WINDOW_BYTES / 4) {
      int credit = uncredited;
      uncredited = 0;
      change(() -> mayArrive += credit);
      connection.signal(BulkConnection.CREDIT, id, credit);
    }
  }

  private InterruptedIOException interrupted() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("interrupted while waiting for " + remote().name());
  }

  private void change(Runnable action) {
    lock.lock();
    try {
      action.run();
      changed.signalAll();
    } finally {
      lock.unlock();
    }
  }

  /** Counts ticks, not time, so that a process that was itself asleep blames nobody. */
  private <T> T await(BooleanSupplier ready, Supplier<T> then) throws IOException {
    long reads = connection.reads();
    int silent = 0;
    try {
      lock.lockInterruptibly();
      try {
        for (int ticks = 0; silent < patience.toMillis() / TICK_MILLIS; ) {
          if (ready.getAsBoolean()) {
            return then.get();
          }
          if (ended != null || ticks >= STUCK_TICKS) {
            throw new Broken(remote(), ended != null ? ended : "the stream is stuck");
          }
          if (!changed.await(TICK_MILLIS, MILLISECONDS)) {
            ticks++;
            silent = reads == connection.reads() ? silent + 1 : 0;
            reads = connection.reads();
          }
        }
      } finally {
        lock.unlock();
      }
    } catch (InterruptedException _) {
      throw interrupted();
    }
    end("it is silent");
    connection.wasSilent(patience);
    throw new Broken(remote(), "it is silent");
  }
}
