package org.deskfarm.lab.crowd;

import static org.deskfarm.format.text.ChunkCutter.DEFAULT_CHUNK_SIZE;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.quorum.client.Caller;
import org.deskfarm.core.quorum.client.Directory;
import org.deskfarm.core.store.repair.Grouping;
import org.deskfarm.core.store.state.ParityGroups;
import org.deskfarm.core.store.state.RedundancyPolicy;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.AddChunks;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Move;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Placement;
import org.deskfarm.format.wire.PolicyChange;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.PutFile;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StatusRequest;
import org.deskfarm.format.wire.StoreReply;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.WatchJob;
import org.deskfarm.net.Authority;
import org.deskfarm.net.BlockingRequests;
import org.deskfarm.net.DirectoryFile;
import org.deskfarm.net.EventLoop;
import org.deskfarm.net.Transport;

/** The client. It also renames a folder over and over, to see how long a commit can take. */
final class Operator {
  static final int CHUNKS_PER_PUT = 9_000;

  private static final int SUBNETS = 100;
  static final long CHUNK_BYTES = 8_000_000;
  private static final int CHUNKS_PER_REQUEST = 1_500;
  private static final Duration RENAME_PAUSE = Duration.ofMillis(20);
  static final Identity ADMIN = new Identity(Identity.Role.ADMIN, "it");
  static final ByteString KEY = ByteString.copyFrom(new byte[32]);

  /** For every job. */
  final Map<String, String> parameters = new HashMap<>();

  private final BlockingRequests requests;
  private final AtomicLong longestWaitMillis = new AtomicLong();
  private final AtomicLong renames = new AtomicLong();

  Operator(Authority authority, List<Contact> seeds) throws IOException {
    var loop = new EventLoop();
    var credentials = authority.issue(ADMIN);
    var transport = new Transport(credentials, loop);
    var directory = new Directory(loop, transport, new DirectoryFile(null, credentials), seeds);
    var caller = new Caller(loop, transport, directory);
    transport.receiveWith(new Network.InTurn(directory, caller));
    requests = new BlockingRequests(loop, caller, directory, Duration.ofMinutes(5));
  }

  ClusterStatus status() throws IOException, InterruptedException {
    return requests
        .ask(Request.newBuilder().setStatus(StatusRequest.getDefaultInstance()))
        .getStatus();
  }

  void setPolicy(boolean paused) throws IOException, InterruptedException {
    var change = PolicyChange.newBuilder().setReplaceSubnets(true);
    change.addSettingsBuilder().setKey("paused").setValue(Boolean.toString(paused));
    for (int number = 0; number < SUBNETS; number++) {
      change
          .addSubnetsBuilder()
          .setAddresses("10.0." + number + ".0/24")
          .setFloor("floor-" + number % 8)
          .setSwitchName("switch-" + number);
    }
    requests.ask(
        Request.newBuilder().setAccess(AccessRequest.newBuilder().setChangePolicy(change)));
  }

  /** Parity is then dealt out as if it had been built, and the leader finds it by reconciling. */
  void put(String path, Crowd crowd, RandomGenerator random)
      throws IOException, InterruptedException {
    int lease = begin(path);
    List<Grouping.Waiting> ungrouped = new ArrayList<>();
    for (int from = 0; from < CHUNKS_PER_PUT; from += CHUNKS_PER_REQUEST) {
      var place = Place.newBuilder().setCount(CHUNKS_PER_REQUEST).setSize(CHUNK_BYTES);
      var add = AddChunks.newBuilder().setLease(lease);
      for (Placement placement :
          ask(StoreRequest.newBuilder().setPlace(place)).getPlacements().getPlacementsList()) {
        long number = (long) from + add.getChunksCount();
        ObjectRef object = object(lease, number);
        List<Integer> holders = placement.getTargetsList().stream().map(StandIn::numberOf).toList();
        ungrouped.add(new Grouping.Waiting(object.getId(), object.getSize(), holders));
        add.addChunksBuilder()
            .addAllCopies(StandIn.write(object, placement.getTargetsList(), crowd::tell))
            .getChunkBuilder()
            .setObject(object)
            .setOffset(number * DEFAULT_CHUNK_SIZE)
            .setLength(DEFAULT_CHUNK_SIZE)
            .setLine(1 + number * 200_000);
      }
      ask(StoreRequest.newBuilder().setAddChunks(add));
    }
    var file = PutFile.newBuilder().setSize((long) CHUNKS_PER_PUT * DEFAULT_CHUNK_SIZE);
    ask(
        StoreRequest.newBuilder()
            .setCommitPut(CommitPut.newBuilder().setLease(lease).addFiles(file)));
    // A put of this size is planned in two halves, each under a lease of its own.
    int half = CHUNKS_PER_PUT / 2;
    for (int plan = 0; plan < 2; plan++) {
      long parity =
          ParityGroups.startOfParity(
              lease + 1 + plan,
              Grouping.plan(
                  ungrouped.subList(plan * half, (plan + 1) * half),
                  crowd.size,
                  RedundancyPolicy.DISK_LIMIT));
      for (int number = 0; number < half; number++) {
        crowd.tell(
            new Note(Note.Kind.WRITE, random.nextInt(crowd.size), parity + number, CHUNK_BYTES));
      }
    }
  }

  /** With 0 maps, the scheduler sizes them. */
  long submit(String input, String output, int maps, int reducers)
      throws IOException, InterruptedException {
    var submit =
        SubmitJob.newBuilder()
            .addInputs(input)
            .setOutput(output)
            .setReplace(true)
            .setMaps(maps)
            .setReducers(reducers)
            .setProgram(Program.newBuilder().putAllParameters(parameters))
            .setKey(KEY);
    return ask(JobRequest.newBuilder().setSubmit(submit)).getJob();
  }

  /** Returns once it has committed. */
  JobStatus runJob(String input, String output, int maps, int reducers)
      throws IOException, InterruptedException {
    JobStatus status = follow(submit(input, output, maps, reducers), Bed.PATIENCE);
    if (status.getState() != JobState.COMMITTED) {
      throw new IOException("the job did not end in " + Bed.PATIENCE.toSeconds() + " s: " + status);
    }
    return status;
  }

  /** Until it has committed, or for so long at most. */
  JobStatus follow(long job, Duration longest) throws IOException, InterruptedException {
    long end = System.nanoTime() + longest.toNanos();
    var watch =
        JobRequest.newBuilder().setWatch(WatchJob.newBuilder().setJob(job).setWaitMillis(1_000));
    JobStatus status = ask(watch);
    while (status.getState() == JobState.RUNNING && System.nanoTime() < end) {
      status = ask(watch);
    }
    if (status.getState() != JobState.RUNNING && status.getState() != JobState.COMMITTED) {
      throw new IOException("the job failed: " + status.getFailure());
    }
    return status;
  }

  void keepRenaming() {
    Thread.ofPlatform().daemon().start(this::rename);
  }

  /** Returns once a rename that was asked for after this call has been committed. */
  void awaitCommit() throws InterruptedException {
    for (long before = renames.get(); renames.get() < before + 2; ) {
      Thread.sleep(RENAME_PAUSE);
    }
  }

  /** Since this was last asked. */
  long longestWaitMillis() {
    return longestWaitMillis.getAndSet(0);
  }

  private void rename() {
    try {
      for (long number = 0; ; number = renames.incrementAndGet()) {
        long start = System.nanoTime();
        var move = Move.newBuilder().setFrom("/" + number).setTo("/" + (number + 1));
        ask(StoreRequest.newBuilder().setMove(move));
        longestWaitMillis.accumulateAndGet((System.nanoTime() - start) / 1_000_000, Math::max);
        Thread.sleep(RENAME_PAUSE);
      }
    } catch (IOException | InterruptedException | Refused e) {
      System.err.println("A rename failed: " + e);
      System.exit(1);
    }
  }

  private int begin(String path) throws IOException, InterruptedException {
    var begin = BeginPut.newBuilder().setPath(path).setKey(KEY);
    return ask(StoreRequest.newBuilder().setBeginPut(begin)).getPutBegun().getLease();
  }

  private StoreReply ask(StoreRequest.Builder request) throws IOException, InterruptedException {
    return requests.ask(Request.newBuilder().setStore(request)).getStore();
  }

  private JobStatus ask(JobRequest.Builder request) throws IOException, InterruptedException {
    return requests.ask(Request.newBuilder().setJob(request)).getJob().getStatus();
  }

  private static ObjectRef object(int lease, long number) {
    return ObjectRef.newBuilder()
        .setId(ObjectIds.first(lease) + number)
        .setSize(CHUNK_BYTES)
        .build();
  }
}
