package org.deskfarm.core.jobs.leader;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.deskfarm.core.access.state.PrincipalRegistry;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.state.JobTable;
import org.deskfarm.core.quorum.log.Instalments;
import org.deskfarm.core.roster.Call;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.core.store.state.Selection;
import org.deskfarm.format.Digests;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.BeginDirect;
import org.deskfarm.format.wire.DirectPlaces;
import org.deskfarm.format.wire.JobReply;
import org.deskfarm.format.wire.Location;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.RecordedReads;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.SubmitJob;

/**
 * The leader's whole part in a direct query: it checks that the client's tables are today's, and
 * names the peers to ask. It doesn't follow the query, which so outlives any leader.
 */
final class DirectAdmission {
  /** Few enough to stay warm on an office's usual load, and enough to bear its peak. */
  private static final int HOMES = 8;

  private static final int MOST_OBJECTS = 10_000;

  /** A record costs every seat a sync, so queries that come thicker than this share one. */
  private static final long ROUND_MILLIS = 100;

  /**
   * @param readers those who could read its tables when it arrived
   */
  private record Asked(BeginDirect query, Call call, String readers) {}

  private final List<Asked> nextRound = new ArrayList<>();
  private long roundAt = Long.MIN_VALUE / 2;
  private final JobTable jobs;
  private final PrincipalRegistry principals;
  private final SchedulerContext context;

  DirectAdmission(JobTable jobs, PrincipalRegistry principals, SchedulerContext context) {
    this.jobs = jobs;
    this.principals = principals;
    this.context = context;
  }

  /** Its tables need only be today's now. The round shows that this was the leader then. */
  void begin(BeginDirect query, Call call) {
    String readers;
    try {
      readers = String.join("\n", checked(query, call.caller()).readingUsers());
      query.getReadMap().forEach((path, version) -> requireVersion(path, version, call.caller()));
    } catch (Refused refused) {
      call.read(() -> Reply.newBuilder().setRefusal(refused.toMessage()));
      return;
    }
    call.postpone();
    nextRound.add(new Asked(query, call, readers));
    if (nextRound.size() == 1) {
      context.loop.after(Math.max(0, roundAt + ROUND_MILLIS - context.now()), this::logRound);
    }
  }

  /**
   * The record of the reads also confirms the leader, so each query's rights are judged behind it.
   * The look before it only keeps refused queries off the record.
   */
  private void logRound() {
    roundAt = context.now();
    var reads = RecordedReads.newBuilder();
    List<Runnable> answers = new ArrayList<>();
    for (Asked each : nextRound) {
      boolean allowed = seemsAllowed(each);
      if (allowed) {
        each.query.getReadMap().keySet().stream()
            .map(Paths::tidyPattern)
            .distinct()
            .forEach(
                path -> reads.addReadsBuilder().setWho(each.call.caller().name()).setPath(path));
      }
      answers.add(() -> answer(each, allowed));
    }
    nextRound.clear();
    if (reads.getReadsCount() == 0) {
      answers.forEach(context.log::read);
      return;
    }
    Instalments.append(
        context.log,
        LogRecord.newBuilder().setTimeMillis(context.loop.wallClock()).setReads(reads).build(),
        _ -> context.log.whenKept(() -> answers.forEach(Runnable::run)));
  }

  private boolean seemsAllowed(Asked asked) {
    try {
      var _ = asked.call.guarded(() -> checked(asked.query, asked.call.caller()));
      return true;
    } catch (Refused refused) {
      return false;
    }
  }

  private void answer(Asked asked, boolean onRecord) {
    Call call = asked.call;
    try {
      DirectPlaces.Builder places = call.guarded(() -> admit(asked));
      if (!onRecord) {
        throw new Refused(Reason.CHANGED, "its tables kept changing while it was being planned");
      }
      call.answer(Reply.newBuilder().setJob(JobReply.newBuilder().setDirect(places)));
    } catch (Refused refused) {
      call.answer(Reply.newBuilder().setRefusal(refused.toMessage()));
    }
  }

  private DirectPlaces.Builder admit(Asked asked) {
    var _ = checked(asked.query, asked.call.caller());
    return places(Digests.of(asked.readers), asked.query.getObjectsList())
        .setCircle(circle(asked.readers));
  }

  private void requireVersion(String path, long version, Identity user) {
    if (!jobs.storage().stillOpensAs(path, version, user)) {
      throw new Refused(Reason.CHANGED, path + " kept changing while the query was being planned");
    }
  }

  private Selection checked(BeginDirect query, Identity user) {
    if (query.getObjectsCount() > MOST_OBJECTS) {
      throw new Refused(Reason.INVALID, "a query of so many chunks must be a job");
    }
    var pending =
        new PendingOutputs(
            jobs.unfinished(),
            SubmitJob.newBuilder().setCurrentInput(query.getCurrentInput()),
            user.name());
    Selection tables = jobs.storage().selection(user);
    for (String path : query.getReadMap().keySet()) {
      tables.requireReadable(path);
      pending.checkInput(path);
    }
    return tables;
  }

  private ByteString circle(String readers) {
    ByteString secret = principals.issuer().getKey();
    MessageDigest digest = Digests.sha256();
    digest.update(readers.getBytes(UTF_8));
    return secret.isEmpty() ? secret : ByteString.copyFrom(digest.digest(secret.toByteArray()));
  }

  /** By rendezvous hashing, so that a circle keeps its other hosts when one comes or goes. */
  private DirectPlaces.Builder places(long circle, List<Long> objects) {
    Comparator<Session> liking =
        Comparator.<Session>comparingLong(peer -> ObjectIds.hash(circle + peer.name().hashCode()))
            .thenComparing(Session::name);
    NavigableSet<Session> homes = new TreeSet<>(liking);
    for (WorkerState worker : context.workers()) {
      if ((homes.size() < HOMES || liking.compare(worker.session, homes.last()) < 0)
          && mayHost(worker.session)) {
        homes.add(worker.session);
        if (homes.size() > HOMES) {
          homes.removeLast();
        }
      }
    }
    List<List<Session>> holders =
        objects.stream()
            .map(id -> context.store.presentHolders(id).stream().filter(this::mayHost).toList())
            .toList();
    Set<Session> all = new LinkedHashSet<>(homes);
    holders.stream().flatMap(List::stream).distinct().sorted(liking).forEach(all::add);
    List<Session> hosts = new ArrayList<>(all);
    var places = DirectPlaces.newBuilder().setHomes(homes.size());
    hosts.forEach(host -> places.addHosts(host.info().getContact()));
    for (List<Session> some : holders) {
      places.addHolders(
          Location.newBuilder().addAllPresent(some.stream().map(hosts::indexOf).toList()));
    }
    return places;
  }

  private boolean mayHost(Session peer) {
    WorkerState worker = context.worker(peer);
    return worker != null && worker.slots() > 0 && context.ready(worker);
  }
}
