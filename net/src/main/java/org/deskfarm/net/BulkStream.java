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
import java.util.List;
import java.util.Queue;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongConsumer;
import org.deskfarm.core.env.Identity;
import org.jspecify.annotations.Nullable;

/**
 * A two-way pipe of bytes to another process, with blocking calls. One thread may send while
 * another receives, and any may close. Where sends and receives are cut doesn't matter, except that
 * a message must be received as a message.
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

  /** How far a stream has got, and whether a call on it is waiting for the other end just now. */
  public record Progress(long sentBytes, long receivedBytes, boolean awaitsPeer, boolean ended) {}

  private enum Need {
    CONNECTION,
    CREDIT,
    DATA
  }

  public static final int MAX_MESSAGE_BYTES = 16_000_000;

  /** This much silence ends a connection, with all its streams. */
  static final Duration PATIENCE = Duration.ofSeconds(4);

  static final int WINDOW_BYTES = 2 << 20;

  /**
   * Each frame wakes several threads at both ends, which costs more than the bytes of a small one.
   * A power of two, so that what a holder writes fills whole runs of pages.
   */
  public static final int BODY_BYTES = 512 << 10;

  static final int NARROW_WINDOW_BYTES = WINDOW_BYTES / 4;

  private static final int TICK_MILLIS = 250;
  private static final int STUCK_TICKS = 300_000 / TICK_MILLIS;

  private final BulkConnection connection;
  private final int id;
  private final Duration patience;

  /** Those of the links that it crosses. */
  private final List<TrunkPacer> pacers;

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();

  // Guarded by lock, which is never held while calling the connection.
  private final Queue<ByteBuf> inbox = new ArrayDeque<>();
  private long sentBytes;
  private long receivedBytes;
  private int waiting;
  private boolean connected;
  private boolean closed;
  private @Nullable String ended;
  private long maySend = WINDOW_BYTES;
  private long mayArrive = WINDOW_BYTES;

  /**
   * What must still arrive before a waiting reader is woken. At each tick it takes what it finds.
   */
  private long awaitedBytes;

  private boolean awaitsCredit;

  /** A reader gives credit for half of it at once. What is left still holds a frame. */
  private volatile int window = WINDOW_BYTES;

  // The receiving thread alone uses this.
  private int uncredited;

  BulkStream(BulkConnection connection, int id, Duration patience, List<TrunkPacer> pacers) {
    this.pacers = pacers;
    this.connection = connection;
    this.id = id;
    this.patience = patience;
  }

  /** Who is at the other end, as their certificate says. */
  public Identity remote() {
    return connection.remote();
  }

  public void sendMessage(byte[] message) throws IOException {
    send(framed(message));
  }

  /** As {@link #sendAhead}. */
  public void sendMessageAhead(byte[] message) throws IOException {
    sendAhead(framed(message));
  }

  /** As {@link #finish}. */
  public void finishWith(byte[] message) throws IOException {
    finish(framed(message));
  }

  private static ByteBuffer framed(byte[] message) throws IOException {
    if (message.length > MAX_MESSAGE_BYTES) {
      throw new IOException("a message of " + message.length + " bytes is too long to send");
    }
    var framed = ByteBuffer.allocate(Integer.BYTES + message.length);
    return framed.putInt(message.length).put(message).flip();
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
    send(source, false);
  }

  /**
   * For bytes that more will follow at once. They share a packet with those, and so don't wake the
   * other end for nothing. If none follow, they leave with the next ping.
   */
  public void sendAhead(ByteBuffer source) throws IOException {
    send(source, true);
  }

  /** Sends the last bytes and closes, in one packet. */
  public void finish(ByteBuffer source) throws IOException {
    sendAhead(source);
    close();
  }

  private void send(ByteBuffer source, boolean ahead) throws IOException {
    while (source.hasRemaining()) {
      int length = reserve(source.remaining());
      ByteBuf frame = BulkConnection.frame(BulkConnection.DATA, id, length);
      frame.writeBytes(source.slice(source.position(), length));
      source.position(source.position() + length);
      connection.write(frame, !ahead || source.hasRemaining());
    }
  }

  /** Sends a region of a file, leaving the file's own position alone. */
  public void send(FileChannel file, long position, long length) throws IOException {
    send(file, position, length, _ -> {});
  }

  /** The same, and tells of each frame's bytes. On a slow link, frames are small. */
  public void send(FileChannel file, long position, long length, LongConsumer progress)
      throws IOException {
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
        connection.write(frame.writerIndex(BulkConnection.HEADER_BYTES + size).retain(), true);
      } finally {
        frame.release();
      }
      position += size;
      progress.accept(size);
    }
  }

  /** Fills all that remains in {@code target}. */
  public void receive(ByteBuffer target) throws IOException {
    while (target.hasRemaining()) {
      ByteBuf piece = take(target.remaining());
      int size = piece.readableBytes();
      try {
        target.put(piece.nioBuffer());
      } finally {
        piece.release();
      }
      consumed(size);
    }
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

  public Progress progress() {
    lock.lock();
    try {
      return new Progress(sentBytes, receivedBytes, waiting > 0, ended != null);
    } finally {
      lock.unlock();
    }
  }

  /** From any thread: fails the calls on this stream for this reason, and tells the other end. */
  public void abandon(String reason) {
    end(reason);
    connection.close(this);
  }

  int id() {
    return id;
  }

  void connected() {
    change(() -> connected = true);
  }

  void awaitConnection() throws IOException {
    lock.lock();
    try {
      await(Need.CONNECTION, 0);
    } finally {
      lock.unlock();
    }
  }

  void arrived(ByteBuf piece) {
    for (TrunkPacer pacer : pacers) {
      pacer.received(piece.readableBytes());
    }
    lock.lock();
    try {
      mayArrive -= piece.readableBytes();
      receivedBytes += piece.readableBytes();
      if (mayArrive < 0) {
        throw new CorruptedFrameException(remote().name() + " sent more than it may");
      }
      awaitedBytes -= piece.readableBytes();
      if (!closed) {
        inbox.add(piece.retain());
      }
    } finally {
      lock.unlock();
    }
  }

  /** Wakes a reader that has enough. A socket's read brings many records, and this follows all. */
  void wakeReader() {
    lock.lock();
    try {
      if (awaitedBytes <= 0) {
        changed.signalAll();
      }
    } finally {
      lock.unlock();
    }
  }

  void credit(int bytes) {
    lock.lock();
    try {
      maySend += bytes;
      if (awaitsCredit) {
        changed.signalAll();
      }
    } finally {
      lock.unlock();
    }
  }

  /**
   * Keeps the sender only a little ahead, so that little is wasted if the reader gives up. Both
   * ends must call this before the bulk of the bytes.
   */
  public void narrow() {
    change(() -> maySend -= window - NARROW_WINDOW_BYTES);
    window = NARROW_WINDOW_BYTES;
  }

  private int largestFrame() {
    return Math.min(BODY_BYTES, window / 2);
  }

  void end(String reason) {
    change(() -> ended = ended == null ? reason : ended);
  }

  /** Waits for leave to send some of {@code wanted} bytes, and returns how many. */
  private int reserve(long wanted) throws IOException {
    int most = (int) Math.min(wanted, largestFrame());
    if (lacksCredit(most)) {
      // Credit comes only for bytes that have left.
      connection.flushSoon();
    }
    lock.lock();
    try {
      awaitsCredit = true;
      await(Need.CREDIT, most);
      maySend -= most;
      sentBytes += most;
    } finally {
      awaitsCredit = false;
      lock.unlock();
    }
    if (pacers.isEmpty()) {
      return most;
    }
    try {
      int size = TrunkPacer.admit(pacers, most);
      change(
          () -> {
            maySend += most - size;
            sentBytes -= most - size;
          });
      return size;
    } catch (InterruptedException _) {
      throw interrupted();
    }
  }

  private boolean lacksCredit(int bytes) {
    lock.lock();
    try {
      return maySend < bytes;
    } finally {
      lock.unlock();
    }
  }

  private ByteBuf take(long most) throws IOException {
    lock.lock();
    try {
      await(Need.DATA, Math.min(most, largestFrame()));
      ByteBuf first = inbox.element();
      return first.readableBytes() <= most ? inbox.remove() : first.readRetainedSlice((int) most);
    } finally {
      lock.unlock();
    }
  }

  private void consumed(int bytes) {
    uncredited += bytes;
    if (uncredited >= window / 2) {
      int credit = uncredited;
      uncredited = 0;
      lock.lock();
      try {
        mayArrive += credit;
      } finally {
        lock.unlock();
      }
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

  private boolean has(Need need, long bytes) {
    return switch (need) {
      case CONNECTION -> connected;
      case CREDIT -> ended == null && maySend >= bytes;
      case DATA -> {
        awaitedBytes = bytes;
        yield !inbox.isEmpty();
      }
    };
  }

  /**
   * To be called with the lock held once. It counts ticks, not time, so that a process that was
   * itself asleep blames nobody.
   */
  private void await(Need need, long bytes) throws IOException {
    if (Thread.currentThread().isInterrupted()) {
      throw interrupted();
    }
    long reads = connection.reads();
    for (int ticks = 0, silent = 0; !has(need, bytes); ) {
      if (ended != null || ticks >= STUCK_TICKS) {
        throw new Broken(remote(), ended != null ? ended : "the stream is stuck");
      }
      if (silent >= patience.toMillis() / TICK_MILLIS) {
        throw giveUpOnSilence();
      }
      waiting++;
      try {
        if (!changed.await(TICK_MILLIS, MILLISECONDS)) {
          ticks++;
          silent = reads == connection.reads() ? silent + 1 : 0;
          reads = connection.reads();
        }
      } catch (InterruptedException _) {
        throw interrupted();
      } finally {
        waiting--;
      }
    }
  }

  private Broken giveUpOnSilence() {
    end("it is silent");
    lock.unlock();
    try {
      connection.wasSilent(patience);
    } finally {
      lock.lock();
    }
    return new Broken(remote(), "it is silent");
  }
}
