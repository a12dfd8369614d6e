package org.deskfarm.client.table;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.deskfarm.client.Jobs;
import org.deskfarm.client.Names;
import org.deskfarm.client.Store;
import org.deskfarm.format.schema.Judgements;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.wire.FoundSchema;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/** Has the peers find the schemas of files that are too large, or too many, to fetch. */
record SurveyJob(Names names, Store store, Jobs jobs, int priority) {
  /** With more files the job reads all of the path, since a submit must be small. */
  static final int MOST_NAMED = 100;

  /**
   * Gives the schemas by their paths, but none for a file that only a reader of all of it can
   * judge. Refused as CHANGED unless the path still has this version.
   */
  Map<String, FoundSchema> run(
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
            .setWholeFileBytes(Judgements.WHOLE_FILE_BYTES)
            .setOutput(output)
            .setPriority(priority)
            .setReducers(0);
    job.getProgramBuilder()
        .setTimeoutMillis(Judgements.SURVEY_TIMEOUT.toMillis())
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
    // A large table has a million splits, so only one file's are held at a time.
    Path lines = Files.createTempFile("deskfarm-survey", null);
    try {
      try (OutputStream out = Files.newOutputStream(lines)) {
        var _ = store.cat(List.of(output), out);
      } finally {
        names.remove(output, true, true);
      }
      return join(files, lines);
    } finally {
      Files.delete(lines);
    }
  }

  /** Its put may have missed a total, which no split can show, and no one task can read it all. */
  static boolean cannotJudge(NamedFile file) {
    return Judgements.hasOutdatedVerdict(file.getManifest())
        && TableSchema.asRead(file).getSize() > Judgements.WHOLE_FILE_BYTES;
  }

  /** A job with no reducers keeps the order of its input. */
  static Map<String, FoundSchema> join(List<NamedFile> files, Path lines) throws IOException {
    Map<String, NamedFile> wanted = new HashMap<>();
    files.forEach(file -> wanted.put(file.getPath(), file));
    Map<String, FoundSchema> found = new HashMap<>();
    try (BufferedReader in = Files.newBufferedReader(lines, US_ASCII)) {
      for (FoundSchema next = next(in); next != null; ) {
        String path = next.getPath();
        List<FoundSchema> splits = new ArrayList<>();
        for (; next != null && next.getPath().equals(path); next = next(in)) {
          splits.add(next);
        }
        NamedFile file = wanted.get(path);
        if (file != null && !Judgements.needsWholeReading(file, splits)) {
          found.put(path, Judgements.joined(file, splits));
        }
      }
    }
    return found;
  }

  private static @Nullable FoundSchema next(BufferedReader in) throws IOException {
    String line = in.readLine();
    return line == null ? null : FoundSchema.parseFrom(Base64.getDecoder().decode(line));
  }
}
