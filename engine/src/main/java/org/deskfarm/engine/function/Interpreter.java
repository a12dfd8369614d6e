package org.deskfarm.engine.function;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.process.FailedStarts;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.engine.process.ProcessFamily;
import org.deskfarm.engine.stream.ScriptExit;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.jspecify.annotations.Nullable;

/** A process of interpreter.py. It serves one job, a task at a time, and the two take turns. */
public final class Interpreter {
  /** Takes what a function gives, and must read all of it. */
  public interface Receiver {
    void message(DataInputStream content, int length) throws IOException;
  }

  /** A function's shipped file. */
  public interface Code {
    byte[] read() throws IOException;
  }

  /** A job, and the copy of its packed environment that the interpreter runs in. */
  record Owner(long job, @Nullable Path environment) {}

  /** What a function raised. The interpreter is sound, and can end its task. */
  public static final class Raised extends RuntimeException {
    private static final long serialVersionUID = 1;

    public final TaskException failure;

    private Raised(TaskException failure) {
      super(failure);
      this.failure = failure;
    }
  }

  /** The folder in which the function runs. The packages may keep files beside it. */
  static final String WORK = "work";

  private static final long WATCH_MILLIS = 100;
  private static final long LAST_WORDS_MILLIS = 2000;
  private static final int MOST_FAILURE_BYTES = 1 << 20;

  final Owner owner;

  private final Path folder;
  private final long memoryBytes;
  private final FailedStarts failedStarts = FailedStarts.watchThisThread();
  private final ProcessFamily family;
  private final OutputStream orders;
  private final DataInputStream replies;
  private final Thread logger;
  private volatile OutputStream log = OutputStream.nullOutputStream();
  private volatile TaskContext context;
  private volatile boolean busy = true;
  private volatile boolean outOfMemory;
  private boolean loaded;

  Interpreter(Owner owner, ProcessBuilder builder, long memoryBytes, TaskContext context)
      throws IOException {
    this.owner = owner;
    this.memoryBytes = memoryBytes;
    this.context = context;

    folder = builder.directory().toPath();
    family = new ProcessFamily(builder, folder);
    orders = family.head().getOutputStream();
    replies = new DataInputStream(new BufferedInputStream(family.output()));
    logger = Thread.ofPlatform().daemon().start(this::copyErrors);
    Thread.ofPlatform().daemon().start(this::watch);
  }

  void begin(Code code, TaskContext task, OutputStream taskLog) throws IOException {
    context = task;
    log = taskLog;
    busy = true;
    converse('F', loaded ? new byte[0] : code.read(), (_, _) -> {});
    loaded = true;
  }

  /** Has the function work on some rows, or on a share of its items. It may have {@link Raised}. */
  public void apply(byte[] rows, Receiver receiver) throws IOException {
    converse('B', rows, receiver);
  }

  /** Ends the task, with all that it started and wrote. */
  void end() throws IOException {
    converse('E', new byte[0], (_, _) -> {});
    failedStarts.noteKills();
    synchronized (this) {
      busy = false;
      family.killAllButHead();
      failedStarts.take().forEach(context::doubt);
    }
    Folders.empty(folder.resolve(WORK));
  }

  boolean isAlive() {
    return family.head().isAlive();
  }

  void close() throws IOException {
    try (family) {
      kill();
      logger.join(LAST_WORDS_MILLIS);
    } catch (InterruptedException cancelled) {
      // Nobody wants its log.
    } finally {
      Folders.delete(folder);
    }
  }

  private void converse(char order, byte[] content, Receiver receiver) throws IOException {
    send(order, content);
    try {
      while (true) {
        int reply = replies.readByte();
        int length = replies.readInt();
        context.alive();
        if (reply == (order == 'E' ? 'E' : 'N') && length == 0) {
          return;
        }
        switch (reply) {
          case 'M' -> receiver.message(replies, length);
          case 'S' -> context.status(text(length));
          case 'R' -> throw new Raised(reported(Blame.INPUT, length));
          case 'U' -> throw reported(Blame.HOST, length);
          default ->
              throw at(
                  new TaskException(
                      Blame.PROGRAM,
                      "The function ended its process, or Python printed as it started."));
        }
      }
    } catch (EOFException e) {
      throw death();
    }
  }

  private void send(char order, byte[] content) {
    try {
      orders.write(
          ByteBuffer.allocate(1 + Integer.BYTES).put((byte) order).putInt(content.length).array());
      orders.write(content);
      orders.flush();
    } catch (IOException e) {
      throw death();
    }
  }

  private TaskException reported(Blame blame, int length) throws IOException {
    context.vouchForWorker();
    return new TaskException(blame, text(length));
  }

  private String text(int length) throws IOException {
    return new String(replies.readNBytes(Math.clamp(length, 0, MOST_FAILURE_BYTES)), UTF_8);
  }

  /** Adds the item that the function was at. */
  private TaskException at(TaskException failure) {
    String item = context.status();
    return item.isEmpty()
        ? failure
        : new TaskException(
            failure.failure().getBlame(), failure.getMessage() + " That was " + item + ".");
  }

  private TaskException death() {
    context.alive();
    try {
      int status = family.head().waitFor();
      return at(
          outOfMemory
              ? TaskException.outOfMemory("The function", memoryBytes)
              : new ScriptExit(status).failure("The function's Python", ""));
    } catch (InterruptedException e) {
      return new TaskException(Blame.NOBODY, "The task was cancelled.", e);
    }
  }

  /** The task's own thread is waiting on a pipe, and learns of any trouble when that closes. */
  private void watch() {
    try {
      while (!family.head().waitFor(WATCH_MILLIS, MILLISECONDS)) {
        synchronized (this) {
          outOfMemory = busy && family.holdsMoreThan(memoryBytes);
          if (outOfMemory || (busy && context.cancelled())) {
            break;
          }
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      kill();
    }
  }

  private synchronized void kill() {
    family.kill();
  }

  private void copyErrors() {
    InputStream errors = family.errors();
    byte[] buffer = new byte[1 << 12];
    try {
      for (int read; (read = errors.read(buffer)) >= 0; ) {
        log.write(buffer, 0, read);
      }
    } catch (IOException closed) {
      // The interpreter has been given up.
    }
  }
}
