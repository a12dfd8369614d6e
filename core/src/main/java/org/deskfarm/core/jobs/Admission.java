package org.deskfarm.core.jobs;

import java.util.List;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.JobStorage;
import org.deskfarm.format.wire.JobImage;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.ShuffleImage;
import org.deskfarm.format.wire.Submission;
import org.deskfarm.format.wire.SubmitJob;

/** Checks a submitted job, freezes its input, fills in its defaults and reserves its output. */
final class Admission {
  private static final int MAX_REDUCERS = 10_000;
  private static final int MAX_MAPS = 1_000_000;

  private Admission() {}

  static JobImage admit(
      Submission submission, long id, Identity user, long time, JobStorage storage) {
    SubmitJob.Builder spec = submission.getJob().toBuilder();
    within("reducers", spec.getReducers(), 0, MAX_REDUCERS);
    within("maps", spec.getMaps(), spec.getInputsCount() == 0 ? 1 : 0, MAX_MAPS);
    if (!spec.getPartSuffix().matches("[\\w.-]{0,20}")) {
      throw new Refused(Reason.INVALID, "a part file's name can't end in " + spec.getPartSuffix());
    }
    List<NamedFile> inputs =
        storage.inputFiles(spec.getInputsList()).stream()
            .map(file -> wholeIfSmall(file, spec.getWholeFileBytes()))
            .toList();
    for (ShippedFile.Builder shipped : spec.getShippedBuilderList()) {
      shipped.setManifest(storage.code(shipped.getPath()));
    }
    spec.setOutput(storage.reserve(spec.getOutput(), user, spec.getReplace()));

    long bytes = inputs.stream().mapToLong(file -> file.getManifest().getSize()).sum();
    int slots = Math.max(1, submission.getSlots());
    var sizing = new Sizing(spec.getInputsCount() > 0, bytes, spec.getMaps(), slots);
    if (!spec.hasReducers()) {
      spec.setReducers(sizing.reducers());
    }
    int ranges = sizing.ranges();
    boolean splittable = spec.getIndependentKeys() && spec.getReducers() > 0 && ranges > 1;
    var status =
        JobStatus.newBuilder()
            .setJob(id)
            .setName(spec.getName())
            .setUser(user.name())
            .setOutput(spec.getOutput())
            .setPriority(spec.getPriority())
            .setSubmittedMillis(time)
            .setInputBytes(bytes)
            .setInputFiles(inputs.size())
            .setReducers(spec.getReducers())
            .setRanges(spec.getReducers());
    return JobImage.newBuilder()
        .setStatus(status)
        .setToken(spec.getToken())
        .setSpec(spec)
        .addAllInputs(inputs)
        .setSliceBytes(sizing.sliceBytes())
        .setShuffle(ShuffleImage.newBuilder().setWantedRanges(splittable ? ranges : 0))
        .build();
  }

  private static NamedFile wholeIfSmall(NamedFile file, long bytes) {
    Manifest manifest = file.getManifest();
    return manifest.getSize() > bytes
        ? file
        : file.toBuilder().setManifest(manifest.toBuilder().setIndivisible(true)).build();
  }

  private static void within(String what, int count, int least, int most) {
    if (count < least || count > most) {
      throw new Refused(
          Reason.INVALID, "the number of " + what + " must be from " + least + " to " + most);
    }
  }
}
