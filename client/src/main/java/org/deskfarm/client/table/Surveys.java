package org.deskfarm.client.table;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.deskfarm.client.Crew;
import org.deskfarm.client.Jobs;
import org.deskfarm.client.Names;
import org.deskfarm.client.Store;
import org.deskfarm.client.get.RangeReader;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.PackedManifest;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.infer.FileSchema;
import org.deskfarm.format.schema.Judgements;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.wire.FoundSchema;
import org.deskfarm.format.wire.KeepSchemas;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.TextOptions;

/** Judges stored files that have no current schema, and keeps what it finds with them. */
final class Surveys {
  // Any more is read by the peers.
  private static final long MOST_FETCHED_BYTES = 32_000_000;
  private static final int MOST_FETCHED_FILES = 200;

  private static final int REQUEST_BYTES = 100_000;
  private static final int READERS = 8;

  private final Names names;
  private final Store store;
  private final SurveyJob job;

  /** A job that it needs has the priority of the work that waits for it. */
  Surveys(Names names, Store store, Jobs jobs, int priority) {
    this.names = names;
    this.store = store;
    job = new SurveyJob(names, store, jobs, priority);
  }

  /**
   * The schemas of some files at a name or a pattern, by their paths. It may be refused as CHANGED
   * if that no longer has this version.
   */
  Map<String, FoundSchema> judge(
      String path, long version, List<NamedFile> files, Jobs.Watcher watcher)
      throws IOException, InterruptedException {
    Map<String, FoundSchema> found =
        judgeAs(TextOptions.getDefaultInstance(), path, version, files, watcher);
    try {
      keep(filled(files), found);
    } catch (Refused noRoom) {
      // They can be found again.
    }
    return found;
  }

  /** The same with a reader's options. They hold for that reader alone, so nothing is kept. */
  Map<String, FoundSchema> judgeAs(
      TextOptions options, String path, long version, List<NamedFile> files, Jobs.Watcher watcher)
      throws IOException, InterruptedException {
    Map<String, FoundSchema> found = new ConcurrentHashMap<>();
    List<NamedFile> filled = filled(files);
    judgeHere(
        files.stream().filter(file -> file.getManifest().getSize() == 0).toList(), options, found);
    if (filled.size() <= MOST_FETCHED_FILES
        && filled.stream().mapToLong(file -> file.getManifest().getSize()).sum()
            <= MOST_FETCHED_BYTES) {
      try {
        judgeHere(Tables.withAllChunks(names, path, filled), options, found);
      } catch (TaskException outOfReach) {
        // A job waits for the PCs that hold the rest, and says so.
      }
    }
    List<NamedFile> left =
        filled.stream().filter(file -> !found.containsKey(file.getPath())).toList();
    if (!left.isEmpty()) {
      List<NamedFile> forPeers =
          left.stream().filter(file -> !SurveyJob.cannotJudge(file)).toList();
      if (!forPeers.isEmpty()) {
        found.putAll(job.run(options, path, version, forPeers, watcher));
      }
      List<NamedFile> doubtful =
          left.stream().filter(file -> !found.containsKey(file.getPath())).toList();
      try {
        // No PC can be trusted to have room for one of these, but here it is only streamed.
        judgeHere(Tables.withAllChunks(names, path, doubtful), options, found);
      } catch (TaskException outOfReach) {
        throw new IOException(outOfReach.getMessage(), outOfReach);
      }
    }
    return found;
  }

  private static List<NamedFile> filled(List<NamedFile> files) {
    return files.stream().filter(file -> file.getManifest().getSize() > 0).toList();
  }

  private void judgeHere(List<NamedFile> files, TextOptions options, Map<String, FoundSchema> found)
      throws IOException, InterruptedException {
    try (RangeReader chunks = store.rangeReader();
        var crew = new Crew(READERS)) {
      for (NamedFile file : files) {
        crew.start(
            1,
            () -> {
              var source = new FetchedBytes(file, chunks).source();
              found.put(file.getPath(), FileSchema.judge(source, options).found(file.getPath()));
            });
      }
      crew.finish();
    }
  }

  private void keep(List<NamedFile> files, Map<String, FoundSchema> found)
      throws IOException, InterruptedException {
    var request = KeepSchemas.newBuilder();
    int bytes = 0;
    for (NamedFile file : files) {
      FoundSchema schema = FileSchema.asStored(Objects.requireNonNull(found.get(file.getPath())));
      if (isWorthKeeping(file.getManifest(), schema)) {
        request.addFiles(schema.toBuilder().setStart(PackedManifest.startOf(file.getManifest())));
        // Seats pack the file's chunks again, so those count too.
        bytes +=
            schema.getSerializedSize()
                + Math.max(file.getOutlinedChunks(), TableSchema.asRead(file).getChunksCount());
      }
      if (bytes >= REQUEST_BYTES) {
        names.keep(request.build());
        request.clear();
        bytes = 0;
      }
    }
    if (bytes > 0) {
      names.keep(request.build());
    }
  }

  /** A file that had no verdict gets none, so any doubt of it must be found afresh each time. */
  private static boolean isWorthKeeping(Manifest file, FoundSchema schema) {
    return Judgements.mayBeRevised(file)
        && (file.getSummary().hasVerdict()
            || (!schema.getColumns().isEmpty()
                && FileSchema.doubtOfRows(schema.getSummary().getVerdict()) == null));
  }
}
