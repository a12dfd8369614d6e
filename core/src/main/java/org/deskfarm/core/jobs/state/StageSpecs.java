package org.deskfarm.core.jobs.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.deskfarm.core.store.state.FileList;
import org.deskfarm.core.store.state.PackedManifest;
import org.deskfarm.format.declared.ClusterHashes;
import org.deskfarm.format.declared.TableNames;
import org.deskfarm.format.schema.FilePlace;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.SkippedChunks;
import org.deskfarm.format.wire.SqlFragment;
import org.deskfarm.format.wire.SqlProgram;
import org.deskfarm.format.wire.SqlSource;
import org.deskfarm.format.wire.StageProgram;
import org.deskfarm.format.wire.StageStart;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TableFile;
import org.deskfarm.query.StageSources;

/** Makes an ordinary job of a query's stage, from the files that the query holds. */
public final class StageSpecs {

  private StageSpecs() {}

  /** What its map fragments share out, one fragment after another. */
  public static FileList input(LoggedQuery query, SqlProgram program) {
    return FileList.concat(program.getMapsList().stream().map(map -> shared(query, map)).toList());
  }

  public static SubmitJob spec(LoggedQuery query, StageStart start) {
    SubmitJob whole = query.spec();
    SqlProgram program = start.getStage().getProgram();
    var stage =
        StageProgram.newBuilder()
            .setQuery(query.id())
            .setSql(program)
            .addAllTables(tables(query.plan(), program));
    int files = 0;
    for (SqlFragment map : program.getMapsList()) {
      stage.addFirstFiles(files);
      files += shared(query, map).count();
    }
    SubmitJob.Builder spec =
        SubmitJob.newBuilder()
            .addInputs("")
            .addAllSnapshots(whole.getSnapshotsList())
            .setKey(whole.getKey())
            .setPriority(whole.getPriority())
            .setMaps(start.getMaps() > 0 ? start.getMaps() : whole.getMaps())
            .setReducers(start.getReducers())
            .addAllShipped(broadcasts(query, program))
            .addAllSliced(
                StageSources.of(program)
                    .filter(SqlSource::getSliced)
                    .map(SqlSource::getStage)
                    .distinct()
                    .map(query::sliced)
                    .toList());
    program.getMapsList().forEach(map -> spec.addSkipped(skipped(query, map)));
    if (program.getAnswer() && !whole.getOutput().isEmpty()) {
      stage.setPublishes(true);
      if (query.plan().hasChange()) {
        stage.setChange(
            query.plan().getChange().toBuilder()
                .clearLoads()
                .clearMadeFrom()
                .addAllMadeFrom(query.history.recipe().getTablesReadList())
                .setSubmittedMillis(query.history.view().getSubmittedMillis()));
        if (query.plan().getChange().hasLoads()) {
          spec.setLoads(query.plan().getChange().getLoads());
        }
      } else if (query.plan().hasParquet() && whole.getShippedCount() == 0) {
        stage.setParquet(query.plan().getParquet());
      }
      spec.setOutput(whole.getOutput()).setReplace(whole.getReplace()).setPartSuffix(".csv");
    }
    if (program.getAnswer() && whole.getShippedCount() > 0) {
      callFunction(whole, spec);
    }
    spec.getProgramBuilder()
        .setStage(stage)
        .setAllowErrors(whole.getProgram().getAllowErrors())
        .setRecords(RecordKind.CSV_ROWS)
        .setMemoryBytes(whole.getProgram().getMemoryBytes())
        .setTimeoutMillis(whole.getProgram().getTimeoutMillis());
    LatePlans.complete(query, spec);
    return spec.build();
  }

  private static void callFunction(SubmitJob query, SubmitJob.Builder stage) {
    for (ShippedFile file : query.getShippedList().reversed()) {
      stage.addShipped(0, file);
    }
    Program function = query.getProgram();
    stage
        .getProgramBuilder()
        .addAllPythons(function.getPythonsList())
        .addAllFunctionColumns(function.getFunctionColumnsList())
        .setShares(function.getShares());
    if (function.getShares() > 0) {
      stage.putMapsByFile(noTable().path(0), function.getShares());
    }
  }

  /** The files that each of its tasks may read whole. */
  public static List<ShippedFile> broadcasts(LoggedQuery query, SqlProgram program) {
    List<ShippedFile> shipped = new ArrayList<>();
    Set<String> names = new HashSet<>();
    for (SqlSource source : StageSources.of(program).filter(StageSources::isShipped).toList()) {
      String name = StageSources.name(source);
      if (names.add(name)) {
        FileList files = query.files(source).asReadBy(query.spec().getProgram());
        for (int file = 0; file < files.count(); file++) {
          PackedManifest manifest = files.manifest(file);
          if (!hasRows(query, source, manifest)) {
            continue;
          }
          shipped.add(
              ShippedFile.newBuilder()
                  .setName(name)
                  .setPath(files.path(file))
                  .setSnapshotDepth(
                      FilePlace.snapshotDepth(files.path(file), query.spec().getSnapshotsList()))
                  .setManifest(
                      files
                          .deadRows()
                          .headOf(files.path(file), manifest)
                          .addAllChunks(manifest.chunks()))
                  .build());
        }
      }
    }
    return shipped;
  }

  /** An empty file is one split, so a fragment with nothing to share runs once. */
  private static FileList shared(LoggedQuery query, SqlFragment map) {
    return StageSources.shared(map)
        .filter(
            source -> {
              FileList files = query.files(source);
              return IntStream.range(0, files.count())
                  .anyMatch(file -> hasRows(query, source, files.manifest(file)));
            })
        .map(query::files)
        .orElseGet(StageSpecs::noTable);
  }

  private static FileList noTable() {
    return FileList.nameless("no table", Manifest.getDefaultInstance());
  }

  private static boolean hasRows(LoggedQuery query, SqlSource source, PackedManifest file) {
    return !source.hasTable() || hasRows(query.plan().getTables(source.getTable()), source, file);
  }

  /** A table's side files are among its files only so that they are kept. */
  static boolean hasRows(QueryTable table, SqlSource source, PackedManifest file) {
    if (source.getLeastDensity() + source.getDensityBelow() > 0
        && file.inTable() == TableFile.KindCase.PART) {
      return StageSources.hasDensity(
          source, ClusterHashes.density(file.head().getTable().getPart(), file.size()));
    }
    return !TableNames.isSideFile(file.inTable()) || table.getOfSideFiles();
  }

  /** The size of the {@link #input} that is not skipped. */
  public static long scannedBytes(LoggedQuery query, SqlProgram program) {
    long bytes = 0;
    for (SqlFragment map : program.getMapsList()) {
      long all = shared(query, map).asReadBy(query.spec().getProgram()).bytes();
      double parts =
          StageSources.shared(map)
              .filter(SqlSource::hasTable)
              .map(
                  source ->
                      StageSources.shareOfParts(query.plan().getTables(source.getTable()), source))
              .orElse(1.0);
      bytes += (long) (parts * Math.max(0, all - skipped(query, map).getBytes()));
    }
    return bytes;
  }

  private static SkippedChunks skipped(LoggedQuery query, SqlFragment map) {
    return StageSources.shared(map)
        .filter(source -> source.hasTable() && source.getTable() < query.spec().getSkippedCount())
        .map(source -> query.spec().getSkipped(source.getTable()))
        .orElse(SkippedChunks.getDefaultInstance());
  }

  /** Each task's order carries them. */
  private static List<QueryTable> tables(QueryPlan plan, SqlProgram program) {
    List<QueryTable> tables =
        new ArrayList<>(
            Collections.nCopies(plan.getTablesCount(), QueryTable.getDefaultInstance()));
    StageSources.of(program)
        .filter(SqlSource::hasTable)
        .forEach(source -> tables.set(source.getTable(), plan.getTables(source.getTable())));
    return tables;
  }
}
