package org.deskfarm.client.table;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.deskfarm.client.Jobs;
import org.deskfarm.client.Names;
import org.deskfarm.client.Store;
import org.deskfarm.format.schema.Judgements;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.wire.FileSummary;
import org.deskfarm.format.wire.FileVerdict;
import org.deskfarm.format.wire.FoundSchema;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TextOptions;

/** Has the peers find the schemas of files that are too large, or too many, to fetch. */
record SurveyJob(Names names, Store store, Jobs jobs) {
  /** With more files the job reads all of the path, since a submit must be small. */
  static final int MOST_NAMED = 100;

  /** One task must see all of a file to find its totals, and has it on its disk meanwhile. */
  static final long WHOLE_FILE_BYTES = 4_000_000_000L;

  /** Refused as CHANGED unless the path still has this version. */
  List<FoundSchema> run(
      TextOptions options, String path, long version, List<NamedFile> files, Jobs.Watcher watcher)
      throws IOException, InterruptedException {
    String output = "/.schemas-" + UUID.randomUUID();
    SubmitJob.Builder job =
        Jobs.newSubmit("find columns' types")
            .addAllInputs(
                files.size() > MOST_NAMED
                    ? List.of(path)
                    : files.stream().map(NamedFile::getPath).toList())
            .putRead(path, version)
            .setCurrentInput(true)
            .setWholeFileBytes(WHOLE_FILE_BYTES)
            .setOutput(output)
            .setReducers(0);
    // A task reports only between files.
    job.getProgramBuilder()
        .setTimeoutMillis(Duration.ofHours(1).toMillis())
        .setSurvey(true)
        .setText(options)
        .setRecords(RecordKind.CSV_ROWS);
    JobStatus ended = jobs.submit(job.build());
    try (var _ = new AnswerClaim(jobs, ended.getJob())) {
      ended = jobs.await(ended, watcher);
    }
    if (ended.getState() != JobState.COMMITTED) {
      throw new IOException(
          "job "
              + ended.getJob()
              + ", which was to find the types in "
              + path
              + ", did not commit; see `deskfarm job status "
              + ended.getJob()
              + "`");
    }
    var lines = new ByteArrayOutputStream();
    try {
      var _ = store.cat(List.of(output), lines);
    } finally {
      names.remove(output, true, true);
    }
    Map<String, List<FoundSchema>> byFile = new LinkedHashMap<>();
    for (String line : lines.toString(US_ASCII).lines().toList()) {
      FoundSchema split = FoundSchema.parseFrom(Base64.getDecoder().decode(line));
      byFile.computeIfAbsent(split.getPath(), _ -> new ArrayList<>()).add(split);
    }
    return files.stream()
        .map(file -> join(file, Objects.requireNonNull(byFile.get(file.getPath()))))
        .toList();
  }

  private static FoundSchema join(NamedFile file, List<FoundSchema> splits) {
    FoundSchema.Builder joined = TableSchema.ofSplits(splits).toBuilder();
    FileSummary.Builder summary = joined.getSummaryBuilder().setJudge(Judgements.VERSION);
    FileVerdict ofPut = file.getManifest().getSummary().getVerdict();
    if (splits.size() > 1 && ofPut.getDelimiter() != 0) {
      // Its put, unlike any split, saw all the rows.
      summary.setVerdict(ofPut);
    }
    return joined.build();
  }
}
