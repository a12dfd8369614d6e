package org.deskfarm.core.jobs.state;

import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.StateName;
import org.deskfarm.format.wire.SubmitJob;
import org.jspecify.annotations.Nullable;

/** Names a kept state by all that bears on its runs, apart from the files that they cover. */
public final class StateNames {
  private StateNames() {}

  public static StateName of(SubmitJob job, String user, String release) {
    Program program = forMaps(job.getProgram());
    // Whatever else a program comes to have counts as its code.
    var code =
        SubmitJob.newBuilder()
            .setProgram(
                program.toBuilder()
                    .clearParameters()
                    .clearReduceParameters()
                    .clearText()
                    .clearMemoryBytes()
                    .clearTimeoutMillis());
    for (ShippedFile file : job.getShippedList()) {
      code.addShipped(file.toBuilder().clearPath().clearManifest().clearCopiedFrom());
    }
    var layout =
        SubmitJob.newBuilder()
            .setReducers(job.hasReducers() ? job.getReducers() : -1)
            .setIndependentKeys(job.getIndependentKeys())
            .setWholeFileBytes(job.getWholeFileBytes())
            .setLargestSplitBytes(job.getLargestSplitBytes());
    return StateName.newBuilder()
        .setUser(user)
        .setRelease(release)
        .setCode(JobDigests.sha256(code.build()))
        .setParameters(
            JobDigests.sha256(
                Program.newBuilder().putAllParameters(program.getParametersMap()).build()))
        .setReading(JobDigests.sha256(program.getText()))
        .setLayout(JobDigests.sha256(layout.build()))
        .build();
  }

  /** For people: how a job differs from the one that made a state. Null if it doesn't. */
  public static @Nullable String difference(StateName kept, StateName job) {
    if (!kept.getUser().equals(job.getUser())) {
      return "the state was made by " + kept.getUser();
    } else if (!kept.getRelease().equals(job.getRelease())) {
      return "deskfarm " + kept.getRelease() + " made the state";
    } else if (!kept.getCode().equals(job.getCode())) {
      return "the job's code or shipped files have changed";
    } else if (!kept.getParameters().equals(job.getParameters())) {
      return "the job's parameters have changed";
    } else if (!kept.getReading().equals(job.getReading())) {
      return "the job's reading options have changed";
    }
    return kept.equals(job) ? null : "the job's reducers or splitting have changed";
  }

  /** Without the values of the parameters that are the reduce's alone. */
  static Program forMaps(Program program) {
    if (program.getReduceParametersCount() == 0) {
      return program;
    }
    Program.Builder denied = program.toBuilder();
    program.getReduceParametersList().forEach(denied::removeParameters);
    return denied.build();
  }
}
