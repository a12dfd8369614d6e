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

  /** Unless the job asks for more reducers. */
  private static final int MAX_REDUCES = 2_000;

  /** Several waves of reduces even out skew, and make a departure cheap. */
  private static final int REDUCES_PER_SLOT = 3;

  /** Each reduce reads a piece of each map, and a smaller piece costs more to fetch than to use. */
  private static final long LEAST_INPUT_PER_PIECE = 64_000;

  /** So few are worth having however small their pieces. */
  private static final int FEW_REDUCES = 128;

  private static final long LEAST_INPUT_PER_REDUCER = 16_000_000;
  private static final long LEAST_INPUT_PER_RANGE = 4_000_000;

  /** Unless the job asks for more maps, input is not spread more thinly than this. */
  private static final long LEAST_SLICE_BYTES = 4_000_000;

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
    long mapBytes = spec.getMaps() > 0 ? bytes / spec.getMaps() : Backlog.usualMapBytes(bytes);
    int mostReduces =
        spec.getInputsCount() == 0
            ? MAX_REDUCES
            : Math.clamp(mapBytes / LEAST_INPUT_PER_PIECE, FEW_REDUCES, MAX_REDUCES);
    int reduces = Math.min(REDUCES_PER_SLOT * slots, mostReduces);
    if (!spec.hasReducers()) {
      spec.setReducers(Math.clamp(bytes / LEAST_INPUT_PER_REDUCER, 1, reduces));
    }
    int ranges =
        spec.getInputsCount() == 0
            ? reduces
            : (int) Math.min(reduces, bytes / LEAST_INPUT_PER_RANGE);
    boolean splittable = spec.getIndependentKeys() && spec.getReducers() > 0 && ranges > 1;
    long sliceBytes =
        spec.getMaps() > 0
            ? Math.max(1, bytes / spec.getMaps())
            : Math.max(LEAST_SLICE_BYTES, bytes / slots);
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
        .setSliceBytes(sliceBytes)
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
