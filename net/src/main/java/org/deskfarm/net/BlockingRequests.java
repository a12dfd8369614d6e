package org.deskfarm.net;

import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.quorum.client.Caller;
import org.deskfarm.core.quorum.client.Directory;
import org.deskfarm.core.quorum.log.QuorumStatus;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;

/** A {@link Caller} for threads that may wait. */
public final class BlockingRequests implements Requests {
  private interface Answer {
    Reply get() throws Unreachable;
  }

  private final Loop loop;
  private final Caller caller;
  private final Directory directory;
  private final Duration patience;

  /** {@code patience} is how long each request may wait for a leader's answer. */
  public BlockingRequests(Loop loop, Caller caller, Directory directory, Duration patience) {
    this.loop = loop;
    this.caller = caller;
    this.directory = directory;
    this.patience = patience;
  }

  @Override
  public Reply ask(Request.Builder request) throws Unreachable, InterruptedException {
    Request.Builder copy = request.clone();
    Answer answer =
        await(
            loop,
            done ->
                caller.ask(
                    copy,
                    patience.toMillis(),
                    reply -> done.accept(() -> reply),
                    why ->
                        done.accept(
                            () -> {
                              throw new Unreachable(why);
                            })));
    Reply reply = answer.get();
    if (reply.hasRefusal()) {
      throw new Refused(reply.getRefusal());
    }
    return reply;
  }

  /** Has the leader name today's seats, ahead of its answer to the next request. */
  public void refreshSeats() {
    loop.execute(
        () -> {
          Contact leader = directory.leader();
          if (leader != null) {
            directory.ask(leader);
          }
        });
  }

  /** Which seats answer. It needs no quorum, and takes a second and a half. */
  public QuorumStatus rollCall() throws InterruptedException {
    return await(loop, directory::rollCall);
  }

  /** Starts an operation on the loop, and waits for the one result that it calls back with. */
  public static <T> T await(Loop loop, Consumer<Consumer<T>> operation)
      throws InterruptedException {
    BlockingQueue<T> result = new LinkedBlockingQueue<>();
    loop.execute(() -> operation.accept(result::add));
    return result.take();
  }
}
