package org.deskfarm.lab.sim.trial;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.AddChunks;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.OpenFiles;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.PutBegun;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.RetryJob;
import org.deskfarm.format.wire.SetPriority;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.WatchJob;
import org.deskfarm.lab.pc.ModelFetch;
import org.deskfarm.lab.pc.ModelWrite;
import org.deskfarm.lab.pc.Station;
import org.deskfarm.lab.sim.VirtualSeatDisk;

/** A simulated client. Each operation ends by calling back, whether or not it was refused. */
final class User {
  static final String NAME = "analyst";
  static final String CODE_PATH = "/.code/" + NAME + "/job.jar";
  static final ByteString KEY = ByteString.copyFrom(new byte[32]);
  private static final long RETRY_MILLIS = 500;

  final Station station;

  /** An operation that runs out of it never calls back. */
  long patienceMillis = Long.MAX_VALUE;

  private final Office office;

  User(Office office) {
    this(office, new Identity(Identity.Role.USER, NAME));
  }

  User(Office office, Identity identity) {
    this.office = office;
    station =
        new Station(
            office,
            "client" + office.wiring.desks().size(),
            identity,
            new VirtualSeatDisk(office.timeline, false));
    station.port.receiveWith(station.directory, station.caller);
  }

  /** Runs the office until an operation has ended, and returns its result. */
  <T> T await(String what, Consumer<Consumer<T>> operation) {
    List<T> result = new ArrayList<>();
    station.loop.execute(() -> operation.accept(result::add));
    office.await(what, 120_000, () -> !result.isEmpty());
    return result.getFirst();
  }

  /** Puts the code that every job ships. */
  void putCode(Consumer<Reply> done) {
    put(BeginPut.newBuilder().setPath(CODE_PATH).setCode(true), 1, new ArrayList<>(), done);
  }

  void put(String name, int chunks, Consumer<Reply> done) {
    put(name, chunks, new ArrayList<>(), done);
  }

  /** Each chunk is added to {@code objects} as it is made. */
  void put(String name, int chunks, List<Long> objects, Consumer<Reply> done) {
    put(BeginPut.newBuilder().setPath(name), chunks, objects, done);
  }

  /** Each file has one chunk. */
  void putFolder(String name, List<String> files, List<Long> objects, Consumer<Reply> done) {
    put(BeginPut.newBuilder().setPath(name), files.size(), files, objects, done);
  }

  /** Likewise, into a folder that may exist. Now and then a file is left out after it was sent. */
  void merge(String folder, List<String> files, CommitPut others, Consumer<Reply> done) {
    var begin = BeginPut.newBuilder().setPath(folder).setMerge(true).setKey(KEY);
    change(
        StoreRequest.newBuilder().setBeginPut(begin),
        unlessRefused(
            done,
            begun -> {
              var upload =
                  new Upload(
                      begun.getStore().getPutBegun(), files.size(), files, new ArrayList<>(), done);
              upload.commit.mergeFrom(others);
              upload.merges = true;
              upload.next();
            }));
  }

  /** Reads everything at a name, waiting for absent holders for as long as the data is promised. */
  void read(String name, Consumer<Reply> done) {
    open(name, reply -> fetch(chunksIn(reply), () -> done.accept(reply)));
  }

  /** The answer must be what the name held at some moment between the question and now. */
  void open(String name, Consumer<Reply> done) {
    int askedAt = office.history.length();
    ask(
        StoreRequest.newBuilder().setOpen(OpenFiles.newBuilder().setPath(name)),
        reply -> {
          Optional<List<Long>> seen =
              reply.hasRefusal() ? Optional.empty() : Optional.of(chunksIn(reply));
          office.trace.require(
              office.ledger.names.heldSince(askedAt, name, seen),
              "promises 1 and 3: at no moment of a read did",
              name,
              "hold",
              reply);
          done.accept(reply);
        });
  }

  void submit(SubmitJob.Builder job, Consumer<Reply> done) {
    if (!job.getProgram().hasQuery()) {
      job.addShippedBuilder().setName("job.jar").setPath(CODE_PATH);
    }
    submitWithoutCode(job, done);
  }

  /** Each modelled attempt fetches its job's code, where a real peer does so once. */
  void submitWithoutCode(SubmitJob.Builder job, Consumer<Reply> done) {
    job.setKey(job.getKey().isEmpty() ? KEY : job.getKey());
    var request = Request.newBuilder().setJob(JobRequest.newBuilder().setSubmit(job));
    change(request, done);
  }

  void cancel(long job, Consumer<Reply> done) {
    change(Request.newBuilder().setJob(JobRequest.newBuilder().setCancel(job)), done);
  }

  void retry(long job, long memoryBytes, Consumer<Reply> done) {
    var retry = RetryJob.newBuilder().setJob(job).setMemoryBytes(memoryBytes);
    change(Request.newBuilder().setJob(JobRequest.newBuilder().setRetry(retry)), done);
  }

  void setPriority(long job, int priority, Consumer<Reply> done) {
    var change = SetPriority.newBuilder().setJob(job).setPriority(priority);
    change(Request.newBuilder().setJob(JobRequest.newBuilder().setSetPriority(change)), done);
  }

  void change(AccessRequest.Builder request, Consumer<Reply> done) {
    change(Request.newBuilder().setAccess(request), done);
  }

  void watch(long job, Consumer<JobStatus> done) {
    var watch = WatchJob.newBuilder().setJob(job).setWaitMillis(1_000);
    List<Optional<JobStatus>> outcomes = office.ledger.jobs.outcomes(job);
    int before = outcomes.size() - 1;
    ask(
        Request.newBuilder().setJob(JobRequest.newBuilder().setWatch(watch)),
        reply -> {
          JobStatus status = reply.getJob().getStatus();
          Optional<JobStatus> seen =
              Optional.of(status.toBuilder().clearRecipe().build())
                  .filter(each -> each.getState() != JobState.RUNNING);
          office.trace.require(
              status.getJob() == job && outcomes.subList(before, outcomes.size()).contains(seen),
              "the log contradicts",
              reply);
          done.accept(status);
        });
  }

  void change(StoreRequest.Builder request, Consumer<Reply> done) {
    change(Request.newBuilder().setStore(request), done);
  }

  void ask(StoreRequest.Builder request, Consumer<Reply> done) {
    ask(Request.newBuilder().setStore(request), done);
  }

  private void change(Request.Builder request, Consumer<Reply> done) {
    ask(
        request,
        reply -> {
          if (!office.history.forks()) {
            office.ledger.acknowledged(reply);
          }
          done.accept(reply);
        });
  }

  void ask(Request.Builder request, Consumer<Reply> done) {
    station.caller.ask(request, patienceMillis, done, _ -> {});
  }

  private void fetch(Collection<Long> chunks, Runnable done) {
    ModelFetch.fetch(
        station,
        chunks,
        missing -> {
          if (office.ledger.promised().noneMatch(missing::contains)) {
            done.run();
          } else {
            station.loop.after(RETRY_MILLIS, () -> fetch(missing, done));
          }
        });
  }

  private void put(BeginPut.Builder begin, int chunks, List<Long> objects, Consumer<Reply> done) {
    put(begin, chunks, List.of(), objects, done);
  }

  private void put(
      BeginPut.Builder begin,
      int chunks,
      List<String> files,
      List<Long> objects,
      Consumer<Reply> done) {
    change(
        StoreRequest.newBuilder().setBeginPut(begin.setKey(KEY)),
        unlessRefused(
            done,
            begun ->
                new Upload(begun.getStore().getPutBegun(), chunks, files, objects, done).next()));
  }

  static List<Long> chunksIn(Reply reply) {
    return Books.objects(
        reply.getStore().getOpened().getFilesList().stream()
            .flatMap(file -> file.getManifest().getChunksList().stream()));
  }

  private static Consumer<Reply> unlessRefused(Consumer<Reply> refused, Consumer<Reply> granted) {
    return reply -> (reply.hasRefusal() ? refused : granted).accept(reply);
  }

  /** A put's chunks, one after another. One that fails is left open, as by a client that died. */
  private final class Upload {
    private static final int MOST_RECORDS = 20;

    private final RandomGenerator random = station.loop.random();
    private final int lease;
    private final long firstId;
    private final int chunks;

    /** The name of each chunk, if this is a folder. */
    private final List<String> files;

    private final CommitPut.Builder commit = CommitPut.newBuilder();
    private final List<Long> objects;
    private final Consumer<Reply> done;
    private boolean merges;
    private int written;
    private long size;

    Upload(
        PutBegun begun, int chunks, List<String> files, List<Long> objects, Consumer<Reply> done) {
      lease = begun.getLease();
      this.chunks = chunks;
      this.files = files;
      this.objects = objects;
      firstId = ObjectIds.start(lease, office.history.forks() ? random.nextLong() : lease);
      this.done = done;
    }

    void next() {
      if (written == chunks) {
        if (files.isEmpty() && !merges) {
          commit.addFilesBuilder().setSize(size).setIndivisible(chunks < 4 && random.nextBoolean());
        }
        step(StoreRequest.newBuilder().setCommitPut(commit.setLease(lease)), done);
        return;
      }
      long id = firstId + written;
      objects.add(id);
      List<Contents.Row> rows =
          LongStream.rangeClosed(0, random.nextInt(MOST_RECORDS))
              .mapToObj(row -> new Contents.Row(0, 10_000L * lease + 100L * written + row, 0))
              .toList();
      var chunk =
          Chunk.newBuilder()
              .setObject(office.contents.create(id, 0, Purpose.FILE, rows))
              .setOffset(size)
              .setLength(rows.size() * Contents.RECORD_BYTES)
              // Now and then the last record of one chunk runs on into the next.
              .setLineStart(written > 0 && random.nextInt(4) == 0 ? 1 : 0);
      if (files.isEmpty()) {
        size += chunk.getLength();
      } else {
        commit
            .addFilesBuilder()
            .setName(files.get(written))
            .setSize(chunk.getLength())
            .setLeftOut(merges && random.nextInt(8) == 0);
      }
      written++;
      store(chunk.build(), new ModelWrite(station, chunk.getObject(), Place.getDefaultInstance()));
    }

    private void step(StoreRequest.Builder request, Consumer<Reply> answered) {
      int askedAt = office.history.length();
      change(
          request,
          reply -> {
            if (merges && reply.hasRefusal()) {
              office.ledger.merges.requireDeserved(request.build(), askedAt, reply.getRefusal());
            }
            answered.accept(reply);
          });
    }

    private void store(Chunk chunk, ModelWrite write) {
      write.store(
          stored -> {
            var add = AddChunks.newBuilder().setLease(lease);
            add.addChunksBuilder()
                .setFile(files.isEmpty() ? 0 : written - 1)
                .setChunk(chunk)
                .addAllCopies(stored.getCopiesList());
            step(StoreRequest.newBuilder().setAddChunks(add), unlessRefused(done, _ -> next()));
          },
          () -> station.loop.after(RETRY_MILLIS, () -> store(chunk, write)));
    }
  }
}
