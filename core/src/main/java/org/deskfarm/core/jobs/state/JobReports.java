package org.deskfarm.core.jobs.state;

import static org.deskfarm.format.wire.Refusal.Reason.INVALID;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.EndedJobs;
import org.deskfarm.format.wire.JobImage;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;

/** A table's ended jobs, on their way to or from a backup. None can be retried after a restore. */
record JobReports(JobTable table) implements EndedJobs {
  @Override
  public List<ByteString> images() {
    var recent =
        table.histories().recent().stream()
            .filter(job -> !table.unfinished(job.id()))
            .map(JobHistory::image);
    return Stream.concat(
            table.histories().archivedImages().stream().map(JobImage::toBuilder), recent)
        .map(job -> withoutMessages(job).toByteString())
        .toList();
  }

  /** What tasks say may quote their records, and no purge would reach it in a backup. */
  private static JobImage withoutMessages(JobImage.Builder job) {
    JobStatus.Builder status = job.getStatusBuilder().clearRetryUntilMillis();
    status.setReuseNote(status.getReuseNote().split(KeptWork.QUOTE, 2)[0]);
    if (status.getState() == JobState.FAILED) {
      status.setFailure("its messages were not backed up");
    }
    return job.clearLogs().build();
  }

  @Override
  public long lastJob() {
    return table.lastJob;
  }

  @Override
  public void goOnFrom(long lastJob) {
    table.lastJob = Math.max(table.lastJob, lastJob);
  }

  @Override
  public void enter(List<ByteString> images) {
    images.stream()
        .map(JobReports::parse)
        .filter(job -> table.histories().get(job.getStatus().getJob()) == null)
        .toList()
        .forEach(table.histories()::add);
  }

  private static JobImage parse(ByteString image) {
    try {
      JobImage job = JobImage.parseFrom(image);
      if (job.getStatus().getState() == JobState.RUNNING) {
        throw new Refused(INVALID, "the backup has a job that has not ended");
      }
      return withoutMessages(job.toBuilder());
    } catch (InvalidProtocolBufferException damaged) {
      throw new Refused(INVALID, "the backup's jobs can't be read");
    }
  }
}
