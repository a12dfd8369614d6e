package org.deskfarm.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.jobs.state.OnAJobLog;
import org.deskfarm.format.wire.AddChunks;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.Entry;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.ListFiles;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Move;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.WatchJob;

/** The requests that tests make of a {@link LoneSeat}. */
final class Asks {
  static final ByteString KEY = ByteString.copyFrom(new byte[32]);

  private Asks() {}

  static Request.Builder store(StoreRequest.Builder request) {
    return Request.newBuilder().setStore(request);
  }

  static Request.Builder begin(BeginPut.Builder put) {
    return store(StoreRequest.newBuilder().setBeginPut(put.setKey(KEY)));
  }

  static Request.Builder commit(CommitPut.Builder commit) {
    return store(StoreRequest.newBuilder().setCommitPut(commit));
  }

  static Request.Builder move(String from, String to) {
    var move = Move.newBuilder().setFrom(from).setTo(to).setToFolder(to.endsWith("/"));
    return store(StoreRequest.newBuilder().setMove(move));
  }

  static Request.Builder remove(String path) {
    return store(
        StoreRequest.newBuilder().setRemove(Remove.newBuilder().setPath(path).setRecursive(true)));
  }

  /** A job that only generates, and that no PC here ever runs. */
  static SubmitJob.Builder job(String output) {
    return SubmitJob.newBuilder().setOutput(output).setKey(KEY).setMaps(1).setReducers(0);
  }

  static Request.Builder submit(SubmitJob.Builder job) {
    return Request.newBuilder().setJob(JobRequest.newBuilder().setSubmit(job));
  }

  static long submitted(LoneSeat seat, SubmitJob.Builder job) {
    return seat.have(LoneSeat.ANN, submit(job)).getJob().getStatus().getJob();
  }

  static JobStatus status(LoneSeat seat, long job) {
    var watch = JobRequest.newBuilder().setWatch(WatchJob.newBuilder().setJob(job));
    return seat.have(LoneSeat.ANN, Request.newBuilder().setJob(watch)).getJob().getStatus();
  }

  /** The record of a map that wrote nothing. */
  static LogRecord won(long job, int split) {
    var record = LogRecord.newBuilder();
    var won = record.getJobBuilder().setJob(job).getWonBuilder().setPeer("4");
    won.getAttemptBuilder().setAttempt(split + 1L).getTaskBuilder().addSplits(split);
    return record.build();
  }

  /** Begins a put of empty files, and returns its commit. "" names a put of one file. */
  static CommitPut.Builder begun(LoneSeat seat, Identity user, String path, List<String> files) {
    var put = BeginPut.newBuilder().setPath(path).setReplace(true);
    int lease = seat.have(user, begin(put)).getStore().getPutBegun().getLease();
    var commit = CommitPut.newBuilder().setLease(lease);
    files.forEach(name -> commit.addFilesBuilder().setName(name));
    return commit;
  }

  static void put(LoneSeat seat, Identity user, String path) {
    seat.have(user, commit(begun(seat, user, path, List.of(""))));
  }

  static List<String> list(LoneSeat seat, String path) {
    var list = StoreRequest.newBuilder().setList(ListFiles.newBuilder().setPath(path));
    return seat.have(LoneSeat.ADMIN, store(list)).getStore().getListing().getEntriesList().stream()
        .map(Entry::getPath)
        .toList();
  }

  /** Ann puts a folder of so many files, each with a chunk that three seats are said to hold. */
  static void putChunks(LoneSeat seat, String folder, int files) {
    CommitPut.Builder commit =
        begun(
            seat, LoneSeat.ANN, folder, IntStream.range(0, files).mapToObj(at -> "" + at).toList());
    var add = AddChunks.newBuilder().setLease(commit.getLease());
    for (int file = 0; file < files; file++) {
      commit.getFilesBuilder(file).setSize(OnAJobLog.CHUNK_BYTES);
      OnAJobLog.addChunk(add, file).clearOffset();
      add.getChunksBuilder(file)
          .setFile(file)
          .getCopiesBuilderList()
          .forEach(copy -> copy.setDisk(copy.getDisk() + 1));
    }
    // These seats keep no tags, so the records go straight to the log.
    for (var record :
        List.of(
            StoreRecord.newBuilder().setAddChunks(add),
            StoreRecord.newBuilder().setCommitPut(commit))) {
      seat.append(
          LogRecord.newBuilder().setUser(LoneSeat.ANN.name()).setStore(record).build(),
          reply -> assertThat(reply.getRefusal().getMessage()).isEmpty());
    }
    seat.loop.run(100);
  }
}
