package org.deskfarm.core.jobs;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import java.io.IOException;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Optional;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.JobStorage;
import org.deskfarm.format.wire.ChosenFiles;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.SubmitJob;

/** A token stands for one job on one frozen input, for as long as that job's output is in place. */
final class Tokens {
  private Tokens() {}

  /** A digest of the input and of all in the job that can bear on its output. */
  static ByteString fingerprint(SubmitJob job, ChosenFiles input) {
    SubmitJob.Builder essence =
        job.toBuilder().clearName().clearKey().clearPriority().clearReplace().clearInputs();
    essence.getProgramBuilder().clearMemoryBytes().clearTimeoutMillis();
    try {
      var digest = MessageDigest.getInstance("SHA-256");
      var out =
          CodedOutputStream.newInstance(
              new DigestOutputStream(OutputStream.nullOutputStream(), digest));
      // Parameters are a map, whose order is otherwise as it was typed.
      out.useDeterministicSerialization();
      for (Message part : new Message[] {essence.build(), input}) {
        out.writeMessageNoTag(part);
      }
      out.flush();
      return ByteString.copyFrom(digest.digest());
    } catch (IOException | NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The job that this submit repeats, if it is running or its output is as it left it. */
  static Optional<JobHistory> repeated(
      SubmitJob job, ByteString fingerprint, Identity user, JobTable jobs, JobStorage storage) {
    for (JobHistory earlier : jobs.histories()) {
      if (!earlier.token().equals(job.getToken()) || !earlier.user().equals(user.name())) {
        continue;
      }
      String output = earlier.status().getOutput();
      boolean running = earlier.state() == JobState.RUNNING;
      if (!running && !storage.holdsOutput(output, earlier.id())) {
        continue;
      }
      if (earlier.fingerprint().equals(fingerprint)) {
        return Optional.of(earlier);
      }
      String belongs = "that token belongs to job " + earlier.id();
      if (!output.equals(job.getOutput())) {
        throw new Refused(Reason.EXISTS, belongs + ", whose output is " + output);
      }
      if (running || !job.getReplace()) {
        throw new Refused(
            Reason.EXISTS,
            belongs
                + ", which has other code, options or input; "
                + (running
                    ? "wait for it or cancel it"
                    : "add --replace to make " + output + " anew"));
      }
    }
    return Optional.empty();
  }
}
