package org.deskfarm.core.coordinator;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.deskfarm.core.access.leader.Authorizer;
import org.deskfarm.core.access.state.Changes;
import org.deskfarm.core.access.state.LoggedPolicy;
import org.deskfarm.core.access.state.PrincipalRegistry;
import org.deskfarm.core.access.state.ReadLog;
import org.deskfarm.core.access.state.SeatRegister;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Identity.Role;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Notary;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.SnapshotParts;
import org.deskfarm.core.jobs.state.JobTable;
import org.deskfarm.core.quarantine.state.Quarantine;
import org.deskfarm.core.quorum.log.FrozenRelease;
import org.deskfarm.core.quorum.log.Instalments;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.Rights;
import org.deskfarm.format.policy.OfficePolicy;
import org.deskfarm.format.wire.AccessImage;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.CoordinatorImage;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.QuarantineChange;
import org.deskfarm.format.wire.QuarantineImage;
import org.deskfarm.format.wire.RecordedReads;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.SnapshotHead;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.Submission;
import org.deskfarm.format.wire.VersionRead;

/** The state machine on every seat: the catalogue, the jobs, and the answers already given. */
public final class Coordinator implements Replica {
  private static final int SNAPSHOT_VERSION = 6;

  /** That of 0.3.0, to which the converter brings every earlier snapshot. */
  private static final int CONVERTED_VERSION = 2;

  /** Time stands still rather than go back by less than this. It is part of the log's format. */
  private static final long SKEW_MILLIS = 600_000;

  /** A leader logs the time every 10 s, so a longer silence means that there was none. */
  private static final long OUTAGE_MILLIS = 12_000;

  private final Loop loop;
  private final Notary notary;
  private Catalogue catalogue = new Catalogue();
  private JobTable jobs = new JobTable(catalogue, CoordinatorImage.getDefaultInstance());
  private Answers answers = new Answers(CoordinatorImage.getDefaultInstance());
  private PrincipalRegistry register =
      new PrincipalRegistry(catalogue, AccessImage.getDefaultInstance());
  private Changes changes = new Changes(AccessImage.getDefaultInstance());
  private ReadLog reads = new ReadLog(AccessImage.getDefaultInstance());
  private SeatRegister seated = new SeatRegister();
  private Quarantine quarantine = new Quarantine(QuarantineImage.getDefaultInstance());
  private LoggedPolicy policy = new LoggedPolicy(AccessImage.getDefaultInstance());
  private Instalments instalments = new Instalments(List.of());
  private long time;

  public Coordinator(Loop loop) {
    this(loop, Notary.NONE);
  }

  public Coordinator(Loop loop, Notary notary) {
    this.loop = loop;
    this.notary = notary;
  }

  @Override
  public Reply apply(LogRecord logged) {
    LogRecord record;
    try {
      record = instalments.take(logged);
    } catch (Refused refused) {
      return Reply.newBuilder().setRefusal(refused.toMessage()).build();
    }
    if (record == null) {
      return Reply.getDefaultInstance();
    }
    boolean wasAhead = record.getTimeAgreed() && record.getTimeMillis() < time - SKEW_MILLIS;
    long silence = record.getTimeMillis() - time;
    // The release's records have no agreed time, and replay as they did.
    if (record.getTimeAgreed() && silence > OUTAGE_MILLIS) {
      jobs.outage(silence);
    }
    time = wasAhead ? record.getTimeMillis() : Math.max(time, record.getTimeMillis());
    return record.hasRequest()
        ? answers.once(record, () -> recordedChange(record))
        : change(record).build();
  }

  @Override
  public List<ByteString> snapshot() {
    List<ByteString> store = catalogue.snapshot();
    var head = SnapshotHead.newBuilder().setVersion(SNAPSHOT_VERSION).setStoreParts(store.size());
    var image = CoordinatorImage.newBuilder().setTimeMillis(time);
    answers.save(image);
    jobs.save(image.addAllInstalments(instalments.pieces()));
    register.save(image.getAccessBuilder());
    policy.save(image.getAccessBuilder());
    changes.save(image.getAccessBuilder());
    reads.save(image.getAccessBuilder());
    image.getAccessBuilder().setSeatHistory(seated.history());
    quarantine.save(image.getAccessBuilder().getQuarantineBuilder());

    return SnapshotParts.of(List.of(head.build().toByteString()))
        .followedBy(store)
        .followedBy(ImageParts.of(image.build()));
  }

  public JobTable jobs() {
    return jobs;
  }

  public Catalogue catalogue() {
    return catalogue;
  }

  @Override
  public long summary() {
    return catalogue.summary();
  }

  @Override
  public Optional<FrozenRelease> takenBy(List<ByteString> snapshot) {
    return FrozenRelease.ofSnapshot(headOf(snapshot).getVersion());
  }

  private static SnapshotHead headOf(List<ByteString> snapshot) {
    try {
      return SnapshotHead.parseFrom(snapshot.getFirst());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public long erasures() {
    return jobs.erasures();
  }

  @Override
  public void restore(List<ByteString> snapshot) {
    try {
      SnapshotHead head = headOf(snapshot);
      if (head.getVersion() < CONVERTED_VERSION || head.getVersion() > SNAPSHOT_VERSION) {
        throw new IllegalStateException(
            "the catalogue has format " + head.getVersion() + ", which needs a newer deskfarm");
      }
      int rest = 1 + head.getStoreParts();
      var image =
          CoordinatorImage.parseFrom(ByteString.copyFrom(snapshot.subList(rest, snapshot.size())));
      // A large catalogue doesn't fit in memory twice.
      catalogue = new Catalogue();
      jobs = new JobTable(catalogue, CoordinatorImage.getDefaultInstance());
      register = new PrincipalRegistry(catalogue, AccessImage.getDefaultInstance());
      catalogue = Catalogue.restore(snapshot.subList(1, rest));
      jobs = new JobTable(catalogue, image);
      answers = new Answers(image);
      register = new PrincipalRegistry(catalogue, image.getAccess());
      changes = new Changes(image.getAccess());
      reads = new ReadLog(image.getAccess());
      seated = new SeatRegister(image.getAccess().getSeatHistory());
      policy = new LoggedPolicy(image.getAccess());
      followPolicy();
      quarantine = new Quarantine(image.getAccess().getQuarantine());
      instalments = new Instalments(image.getInstalmentsList());
      time = image.getTimeMillis();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the catalogue's snapshot can't be read", e);
    }
  }

  @Override
  public void recovered() {
    // First, since ending a job closes its leases, and the lost history may have committed it.
    catalogue.recovered(loop.random());
    jobs.recovered(time, loop.random());
    quarantine.recovered();
    register.recovered();
    seated.recovered();
    reads.recovered(loop.wallClock());
  }

  @Override
  public Leadership lead(Log log) {
    catalogue.sharesMemoryWith(() -> jobs.footprint() + answers.footprint() + reads.footprint());
    return new Leader(
        new AgreedTimeLoop(loop, log),
        log,
        notary,
        new Authorizer.Books(register, seated, changes, reads, catalogue, policy),
        jobs,
        quarantine,
        answers);
  }

  private Reply.Builder recordedChange(LogRecord record) {
    Reply.Builder outcome = change(record);
    changes.note(record, outcome);
    return outcome;
  }

  private Reply.Builder change(LogRecord record) {
    var user = new Identity(record.getAdmin() ? Role.ADMIN : Role.USER, record.getUser());
    catalogue.setDate(time);
    return Answers.orRefusal(
        () ->
            switch (record.getKindCase()) {
              case STORE -> changeStore(record.getStore(), user);
              case JOB -> changeJob(record.getJob(), user);
              case ACCESS -> changeAccess(record);
              case READS -> noteReads(record.getReads());
              case INSTALMENT, KIND_NOT_SET -> Reply.newBuilder();
            });
  }

  private Reply.Builder changeStore(StoreRecord change, Identity user) {
    Supplier<Reply.Builder> apply = () -> catalogue.apply(change, user, time);
    return change.hasRemove() || change.hasEmptyTrash()
        ? jobs.namingReadersOfPurged(apply)
        : apply.get();
  }

  private Reply.Builder noteReads(RecordedReads given) {
    given
        .getReadsList()
        .forEach(read -> reads.note(read.getWho(), List.of(read.getPath()), 0, time));
    return Reply.newBuilder();
  }

  /** A job is given its input's keys when it starts, and again when it is retried. */
  private void noteReads(JobRecord applied, long job) {
    Submission submit = applied.getSubmit();
    List<String> paths =
        applied.hasResume()
            ? jobs.history(job).recipe().getInputsList()
            : Stream.of(
                    submit.getAdmitted(), submit.getDeferred(), applied.getStart().getAdmitted())
                .flatMap(admitted -> admitted.getVersionsList().stream())
                .map(VersionRead::getPath)
                .toList();
    if (!paths.isEmpty()) {
      reads.note(jobs.history(job).user(), paths.stream().distinct().toList(), job, time);
    }
  }

  private Reply.Builder changeAccess(LogRecord record) {
    AccessRequest change = record.getAccess();
    if (change.hasSwitchRelease()) {
      return Reply.newBuilder();
    } else if (change.hasSeated()) {
      seated.apply(change.getSeated(), time);
      return Reply.newBuilder();
    } else if (change.hasChangeGroup()) {
      new Rights(catalogue.names).apply(change.getChangeGroup());
      return Reply.newBuilder();
    } else if (change.hasSetQuota()) {
      catalogue.names.quotas.set(change.getSetQuota());
      return Reply.newBuilder();
    } else if (change.hasChangePolicy()) {
      policy.apply(change.getChangePolicy(), record.getTimeMillis());
      followPolicy();
      return Reply.newBuilder();
    }
    return change.hasQuarantine()
        ? changeQuarantine(change.getQuarantine())
        : register.apply(change, record.getUser(), record.getTimeMillis());
  }

  private Reply.Builder changeJob(JobRecord logged, Identity user) {
    JobRecord record = quarantine.screen(logged);
    if (record.hasCommit()) {
      quarantine.reuses(record.getJob(), jobs.makersOfKeptRuns(record.getJob()));
    }
    Reply.Builder reply = jobs.apply(record, user, time);
    quarantine.follow(record, reply.getJob().getStatus());
    if (record.hasCommit()) {
      quarantine.prune(
          reply.getJob().getStatus().getJob(),
          () -> catalogue.storedOutputs()::contains,
          // A table may have been moved away.
          path -> !catalogue.exists(path) || catalogue.names.isTable(path));
    }
    noteReads(record, reply.getJob().getStatus().getJob());
    return reply;
  }

  private void followPolicy() {
    catalogue.follow(new OfficePolicy(policy.current()));
  }

  private Reply.Builder changeQuarantine(QuarantineChange change) {
    if (quarantine.apply(change, time)) {
      jobs.queries().failPlannedBy(change.getPeer(), time);
      jobs.discardWorkOf(change.getPeer());
      jobs.doubt(quarantine.mayHaveWorkedOn(change.getPeer()), change.getPeer());
    }
    return Reply.newBuilder();
  }
}
