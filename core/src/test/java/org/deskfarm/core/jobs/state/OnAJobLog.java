package org.deskfarm.core.jobs.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Releases;
import org.deskfarm.core.jobs.leader.Admission;
import org.deskfarm.core.store.leader.JobMemoryLimit;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.Principals;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.AddChunks;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.Cancellation;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.CoordinatorImage;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Preparation;
import org.deskfarm.format.wire.PutChunk;
import org.deskfarm.format.wire.PutFile;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.RightsChange;
import org.deskfarm.format.wire.ShuffleLayout;
import org.deskfarm.format.wire.Split;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.Submission;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TaskWon;
import org.junit.jupiter.api.BeforeEach;

/** A catalogue and its jobs, with three PCs, to which a test applies records by hand. */
public abstract class OnAJobLog {
  public static final Identity ANN = new Identity(Identity.Role.USER, "ann");
  public static final Identity BOB = new Identity(Identity.Role.USER, "bob");
  public static final Identity ADMIN = new Identity(Identity.Role.ADMIN, "it");
  static final ByteString KEY = ByteString.copyFrom(new byte[32]);
  public static final int CHUNK_BYTES = 1_000_000;

  public Catalogue catalogue = new Catalogue();
  long date = 1;
  public JobTable jobs = new JobTable(catalogue, CoordinatorImage.getDefaultInstance());

  @BeforeEach
  void joinThreePeers() {
    for (int peer = 1; peer <= 3; peer++) {
      var info =
          PeerInfo.newBuilder().setDisk(peer).setContact(Contact.newBuilder().setName("" + peer));
      store(ADMIN, StoreRecord.newBuilder().setJoined(info));
    }
  }

  public static SubmitJob.Builder job(String input, String output) {
    return SubmitJob.newBuilder().addInputs(input).setOutput(output).setKey(KEY);
  }

  public void shareWithEveryone(String path) {
    store(
        ADMIN,
        StoreRecord.newBuilder()
            .setChangeRights(RightsChange.newBuilder().setPath(path).setName(Principals.EVERYONE)));
  }

  public static SubmitJob.Builder incremental() {
    SubmitJob.Builder job = job("/in", "/out").setReplace(true).setReducers(1).setPureMap(true);
    job.getIncrementalBuilder().setState("/state").setKey(KEY);
    return job;
  }

  /** Each split is a map that emits nothing. */
  public void runIncremental(SubmitJob.Builder spec, Map<String, Long> counters) {
    long job = submit(ANN, spec);
    var layout = ShuffleLayout.newBuilder().addBandRanges(1).addFloors("");
    jobs.apply(JobRecord.newBuilder().setJob(job).setLayout(layout).build(), ANN, 1);
    int splits = input(job).count();
    var limits = new Counters();
    for (int split = 0; split < splits; split++) {
      AttemptDone.Builder map = map(job, split);
      map.getResultBuilder().getOutputBuilder().putAllCounters(counters);
      win(job, limits.admit(map.build(), jobs.history(job).counterNames()).toBuilder());
    }
    AttemptDone.Builder reduce = attempt(job, splits);
    reduce.getTaskBuilder().setRange(0);
    long digests = IntStream.range(0, splits).mapToLong(OnAJobLog::digest).sum();
    reduce.getResultBuilder().getOutputBuilder().setPiecesDigest(digests);
    win(job, reduce);
    assertThat(jobs.history(job).state()).isEqualTo(JobState.COMMITTED);
  }

  /** As a real one's, its run's digest goes by its split's number and its records. */
  public AttemptDone.Builder map(long job, int split) {
    AttemptDone.Builder map = attempt(job, split);
    map.getTaskBuilder().addSplits(split);
    var output = map.getResultBuilder().getOutputBuilder().addSplitHashes(0);
    output.addRunsBuilder().setObject(stored(map)).setDigest(digest(split));
    return map;
  }

  private static long digest(int split) {
    return ObjectIds.hash(split + 1);
  }

  public AttemptDone.Builder attempt(long job, int number) {
    int lease = requireNonNull(jobs.running(job)).leaseOf(0);
    return AttemptDone.newBuilder().setAttempt(ObjectIds.first(lease) + number);
  }

  public static ObjectRef stored(AttemptDone.Builder attempt) {
    var stored = attempt.addStoredBuilder();
    IntStream.rangeClosed(1, 3)
        .forEach(pc -> stored.addCopiesBuilder().setPeer("" + pc).setDisk(pc));
    return stored.getObjectBuilder().setId(attempt.getAttempt()).setSize(1).build();
  }

  public void win(long job, AttemptDone.Builder attempt) {
    var won = TaskWon.newBuilder().setAttempt(attempt).setPeer("1");
    jobs.apply(JobRecord.newBuilder().setJob(job).setWon(won).build(), ANN, 1);
    orderCommit(job);
  }

  void orderCommit(long job) {
    jobs.apply(
        JobRecord.newBuilder().setJob(job).setCommit(Preparation.getDefaultInstance()).build(),
        ANN,
        1);
  }

  public Admission admission() {
    return new Admission(
        jobs,
        new JobMemoryLimit() {
          @Override
          public void checkJob(long waitingBytes, long workBytes) {}

          @Override
          public boolean holdsJob(long waitingBytes, long workBytes) {
            return true;
          }
        },
        Releases.own().getVersion());
  }

  public long submit(Identity user, SubmitJob.Builder job) {
    long id = apply(user, admission().decide(job.build(), user, 4));
    // One with no task is ready at once.
    orderCommit(id);
    return id;
  }

  public long apply(Identity user, Submission.Builder submission) {
    var record = JobRecord.newBuilder().setSubmit(submission).build();
    return jobs.apply(record, user, 1).getJob().getStatus().getJob();
  }

  public void cancel(long job) {
    var record = JobRecord.newBuilder().setJob(job).setCancel(Cancellation.getDefaultInstance());
    jobs.apply(record.build(), ADMIN, 1);
  }

  public JobInput input(long job) {
    return requireNonNull(jobs.running(job)).splits;
  }

  public List<Split> splits(long job) {
    return IntStream.range(0, input(job).count()).mapToObj(input(job)::handOut).toList();
  }

  public CoordinatorImage image() {
    var image = CoordinatorImage.newBuilder();
    jobs.save(image);
    return image.build();
  }

  public long snapshotBytes() {
    return image().getSerializedSize()
        + catalogue.snapshot().stream().mapToLong(ByteString::size).sum();
  }

  public void restart() {
    List<ByteString> snapshot = catalogue.snapshot();
    CoordinatorImage image = image();
    catalogue = Catalogue.restore(snapshot);
    jobs = new JobTable(catalogue, image);
    assertThat(catalogue.snapshot()).isEqualTo(snapshot);
  }

  public void remove(String path) {
    var remove = Remove.newBuilder().setPath(path).setRecursive(true).setPurge(true);
    store(ANN, StoreRecord.newBuilder().setRemove(remove));
  }

  public void put(Identity user, String path, int chunks) {
    var add = AddChunks.newBuilder().setLease(begin(user, path));
    IntStream.range(0, chunks).forEach(index -> addChunk(add, index));
    commit(user, add);
  }

  public int begin(Identity user, String path) {
    var begin = BeginPut.newBuilder().setPath(path).setKey(KEY);
    return store(user, StoreRecord.newBuilder().setBeginPut(begin))
        .getStore()
        .getPutBegun()
        .getLease();
  }

  public static Chunk.Builder addChunk(AddChunks.Builder add, int index) {
    PutChunk.Builder chunk = add.addChunksBuilder();
    for (int peer = 1; peer <= 3; peer++) {
      chunk.addCopiesBuilder().setPeer("" + peer).setDisk(peer);
    }
    var object = ObjectRef.newBuilder().setId(ObjectIds.first(add.getLease()) + index).setSize(100);
    return chunk
        .getChunkBuilder()
        .setObject(object)
        .setOffset((long) index * CHUNK_BYTES)
        .setLength(CHUNK_BYTES);
  }

  public void commit(Identity user, AddChunks.Builder add) {
    store(user, StoreRecord.newBuilder().setAddChunks(add));
    var file = PutFile.newBuilder().setSize((long) add.getChunksCount() * CHUNK_BYTES);
    var commit = CommitPut.newBuilder().setLease(add.getLease()).addFiles(file);
    store(user, StoreRecord.newBuilder().setCommitPut(commit));
  }

  public Reply.Builder store(Identity user, StoreRecord.Builder record) {
    return catalogue.apply(record.build(), user, date);
  }
}
