package org.deskfarm.core.quorum.client;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Releases;
import org.deskfarm.core.quorum.log.RequestKinds;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.Release;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.RequestId;
import org.deskfarm.format.wire.StatusRequest;
import org.jspecify.annotations.Nullable;

/**
 * Takes requests to whoever leads, and repeats them until they are answered. It must be handed
 * every message, after the {@link Directory}. Everything runs on the loop.
 */
public final class Caller implements Network.Receiver {
  /** It leaves room for what is added to a request on its way. */
  private static final int MOST_REQUEST_BYTES = Link.MAX_MESSAGE_BYTES - 1_000_000;

  private static final long TICK_MILLIS = 100;

  /**
   * Well above the second for which a leader may hold a request on purpose. A peer adds 2 ms for
   * each peer.
   */
  private static final long REPEAT_MILLIS = 2_500;

  /**
   * The log remembers so many of a caller's answers, so no change gets further ahead of another.
   */
  public static final int REMEMBERED_CHANGES = 256;

  private static final String MAY_BE_MADE = ". The change had been sent, and may have been made";

  private final Loop loop;
  private final Network network;
  private final Directory directory;
  private final long id;
  private final String release;
  private final Map<Long, Pending> pending = new LinkedHashMap<>();

  /** Those that have never been sent, in order. */
  private final SequencedSet<Pending> held = new LinkedHashSet<>();

  private final ChangeStamps stamps;

  private boolean greeting;
  private boolean greetFirst;
  private boolean everHeard;
  private long serial;
  private boolean ticking;
  private @Nullable Reply verdict;

  private static final class Pending {
    Request request;
    final Consumer<Reply> answered;
    final Consumer<String> expired;
    final long patienceMillis;
    long patience;
    long repeatAt;
    @Nullable Link sentOn;
    long sentInTerm;
    int copies;

    Pending(Request request, long patience, Consumer<Reply> answered, Consumer<String> expired) {
      this.request = request;
      patienceMillis = patience;
      this.patience = patience;
      this.answered = answered;
      this.expired = expired;
    }

    long serial() {
      return request.getId().getSerial();
    }
  }

  public Caller(Loop loop, Network network, Directory directory) {
    this(loop, network, directory, Releases.own());
  }

  public Caller(Loop loop, Network network, Directory directory, Release release) {
    this.release = release.getVersion();
    this.loop = loop;
    this.network = network;
    this.directory = directory;
    stamps = new ChangeStamps(loop);
    id = loop.random().nextLong();
    directory.onLeader(_ -> pending.values().forEach(this::sendToNewLeader));
  }

  /**
   * Sends nothing until the office is known not to be of a release before 0.4.0, which might act on
   * it.
   */
  public void checkOfficeFirst() {
    greetFirst = true;
  }

  /**
   * Fills in the request's id and sends it. Exactly one of the callbacks is called.
   *
   * @param answered takes the leader's reply, which may be a refusal but is never a redirect
   * @param expired is told why there will be no answer, so that a change may or may not be made
   */
  public void ask(
      Request.Builder request,
      long patienceMillis,
      Consumer<Reply> answered,
      Consumer<String> expired) {
    if (verdict != null) {
      answered.accept(verdict);
      return;
    }
    int bytes = request.build().getSerializedSize();
    if (bytes < 0 || bytes > MOST_REQUEST_BYTES) {
      var refused =
          new Refused(
              Refusal.Reason.INVALID,
              "the request is too long to be sent: it has over " + MOST_REQUEST_BYTES + " bytes");
      answered.accept(Reply.newBuilder().setRefusal(refused.toMessage()).build());
      return;
    }
    request
        .setId(RequestId.newBuilder().setCaller(id).setSerial(++serial))
        .clearStamp()
        .setRelease(release);
    var call = new Pending(request.build(), patienceMillis, answered, expired);
    pending.put(serial, call);
    if (RequestKinds.isChange(call.request) || (greetFirst && !call.request.getGreeting())) {
      held.add(call);
      sendHeld();
    } else {
      send(call);
    }
    if (!ticking) {
      ticking = true;
      loop.after(TICK_MILLIS, this::tick);
    }
  }

  /**
   * Answers every request with this from now on, since no leader will hear them. A change that has
   * been sent expires.
   */
  public void refuseAll(Refused refused) {
    Reply reply = Reply.newBuilder().setRefusal(refused.toMessage()).build();
    verdict = reply;
    List<Pending> calls = List.copyOf(pending.values());
    pending.clear();
    held.clear();
    for (Pending call : calls) {
      if (call.request.getStamp() != 0) {
        call.expired.accept(refused.getMessage() + MAY_BE_MADE);
      } else {
        call.answered.accept(reply);
      }
    }
  }

  @Override
  public void receive(Link from, Message message) {
    Reply reply = message.getReply();
    if (!message.hasReply()
        || reply.getId().getCaller() != id
        || from.remote().role() != Identity.Role.PEER) {
      return;
    }
    Pending call = pending.get(reply.getId().getSerial());
    if (call == null) {
      return;
    }
    if (reply.hasWorking()) {
      call.patience = call.patienceMillis;

    } else if (!reply.hasRedirect()) {
      if (reply.getStamp() != 0 || call.request.getGreeting()) {
        stamps.heard(reply.getStamp());
      }
      drop(call);
      if (reply.hasForgotten()) {
        call.expired.accept(
            "the coordinator no longer remembers whether it made this change, and won't risk making"
                + " it twice");
      } else if (reply.getUnheard() && call.request.getStamp() != 0 && call.copies > 1) {
        call.expired.accept(reply.getRefusal().getMessage() + MAY_BE_MADE);
      } else if (!reply.getRefusal().getOfficeRelease().isEmpty()) {
        var refusal = reply.getRefusal().toBuilder().setMidway(everHeard);
        call.answered.accept(reply.toBuilder().setRefusal(refusal).build());
      } else {
        everHeard |= !call.request.getGreeting();
        call.answered.accept(reply);
      }
      sendHeld();
    } else if (from.equals(call.sentOn)) {
      call.repeatAt = loop.now();
    }
  }

  @Override
  public void broken(Link link) {
    for (Pending call : pending.values()) {
      if (link.equals(call.sentOn)) {
        call.repeatAt = loop.now();
      }
    }
  }

  /**
   * If everyone repeated themselves whenever a slow leader was heard again, it would never catch
   * up.
   */
  private void sendToNewLeader(Pending call) {
    Contact leader = directory.leader();
    if (call.sentInTerm != directory.published().getTerm()
        || leader == null
        || !network.to(leader).equals(call.sentOn)) {
      send(call);
    }
  }

  private void sendHeld() {
    while (!held.isEmpty()) {
      Pending call = held.getFirst();
      if (greetFirst || stamps.stale()) {
        greet();
        return;
      }
      if (RequestKinds.isChange(call.request)) {
        if (!stamps.hasRoomFor(call.serial())) {
          return;
        }
        call.request = call.request.toBuilder().setStamp(stamps.issue(call.serial())).build();
      }
      held.remove(call);
      send(call);
    }
  }

  private void greet() {
    if (greeting) {
      return;
    }
    greeting = true;
    ask(
        Request.newBuilder().setGreeting(true).setStatus(StatusRequest.getDefaultInstance()),
        held.getFirst().patience,
        reply -> {
          greeting = false;
          boolean first = greetFirst;
          greetFirst = false;
          if (first && !reply.hasRefusal() && reply.getRelease().isEmpty()) {
            refuseAll(
                new Refused(
                    Refusal.Reason.FORBIDDEN,
                    "the office runs an earlier release of deskfarm, which would misread this one's"
                        + " requests; upgrade the office first"));
          }
        },
        _ -> greeting = false);
  }

  private void drop(Pending call) {
    pending.remove(call.serial());
    stamps.settled(call.serial());
    held.remove(call);
  }

  private void send(Pending call) {
    Contact leader = directory.leader();
    if (leader != null && !held.contains(call)) {
      Link link = network.to(leader);
      call.copies++;
      call.sentOn = link;
      call.sentInTerm = directory.published().getTerm();
      call.repeatAt = loop.now() + REPEAT_MILLIS + 2L * directory.size();
      var request = call.request.toBuilder().setSeen(directory.seen());
      link.send(Message.newBuilder().setRequest(request).build());
    }
  }

  private void tick() {
    for (Pending call : List.copyOf(pending.values())) {
      // Counting ticks, not the clock, keeps this process's own sleep from using up its patience.
      call.patience -= TICK_MILLIS;
      if (call.patience < 0) {
        drop(call);
        call.expired.accept(
            "the coordinator did not answer within " + call.patienceMillis / 1_000 + " s");
      } else if (loop.now() >= call.repeatAt) {
        send(call);
      }
    }
    sendHeld();
    ticking = !pending.isEmpty();
    if (ticking) {
      directory.check();
      loop.after(TICK_MILLIS, this::tick);
    }
  }
}
