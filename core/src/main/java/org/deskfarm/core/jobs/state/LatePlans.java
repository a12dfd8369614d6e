package org.deskfarm.core.jobs.state;

import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.FileList;
import org.deskfarm.core.store.state.PackedManifest;
import org.deskfarm.format.schema.FilePlace;
import org.deskfarm.format.schema.Judgements;
import org.deskfarm.format.text.OptionsInForce;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.OutlinedTable;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryStage;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlFragment;
import org.deskfarm.format.wire.SqlProgram;
import org.deskfarm.format.wire.SqlSource;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.Winner;
import org.deskfarm.query.Fragments;

/**
 * The first two stages of a query that was submitted before its tables were written. One finds the
 * schemas that files lack, and the other is a single task that plans the statement.
 */
public final class LatePlans {
  /** That task's order lists them. */
  private static final int MOST_FILES = 50_000;

  private static final int MOST_OUTLINE_BYTES = 12_000_000;
  private static final int SURVEY = 0;
  private static final int PLAN = 1;
  private static final List<SqlColumn> BLOB = Fragments.FUNCTION_OUTPUT;

  private LatePlans() {}

  /** As {@link Cutter#ready}. */
  public static List<QueryStage> ready(LoggedQuery query) {
    if (query.tables().mapToLong(FileList::count).sum() > MOST_FILES
        || outlines(query).stream().mapToLong(OutlinedTable::getSerializedSize).sum()
            > MOST_OUTLINE_BYTES) {
      throw new Refused(
          Refusal.Reason.TOO_LARGE,
          "its tables have too many files to be planned on the cluster; submit it again, now that"
              + " the jobs before it have committed");
    }
    var survey = SqlProgram.newBuilder().setStep(SqlProgram.Step.SURVEY);
    for (int table = 0; table < query.plan().getTablesCount(); table++) {
      SqlSource source = SqlSource.newBuilder().setTable(table).addAllColumns(BLOB).build();
      if (query.files(source).count() > 0) {
        survey.addMapsBuilder().addSources(source).addAllColumns(BLOB);
      }
    }
    if (survey.getMapsCount() > 0 && !query.committed().containsKey(SURVEY)) {
      return List.of(stage(SURVEY, survey));
    }
    var plan = SqlProgram.newBuilder().setStep(SqlProgram.Step.PLAN);
    SqlFragment.Builder once = plan.addMapsBuilder().addAllColumns(BLOB);
    if (survey.getMapsCount() > 0) {
      once.addSourcesBuilder().setStage(SURVEY).setBroadcast(true).addAllColumns(BLOB);
    }
    return List.of(stage(PLAN, plan));
  }

  /**
   * The files of a table that the survey reads. A stored answer has its types, but its values count
   * too where they may meet another type.
   */
  static FileList unjudged(QueryPlan query, int table, FileList files) {
    boolean mixed =
        query.getUnplanned().getUnites()
            || IntStream.range(0, files.count())
                    .mapToObj(file -> files.manifest(file).columnsKey())
                    .distinct()
                    .count()
                > 1;
    boolean options = OptionsInForce.any(query.getTables(table).getForOutputs());
    return files.only(
        file -> {
          Manifest.Builder head = files.manifest(file).head();
          return !head.hasTable()
              && (files.manifest(file).columnsKey().isEmpty()
                  || !Judgements.isCurrent(head)
                  || (mixed && head.getReading().getOutput().getFromQuery())
                  || (options && OptionsInForce.takesThoseOfQuery(head.getReading())));
        });
  }

  /** Adds what the job of such a stage needs beyond any other's. */
  static void complete(LoggedQuery query, SubmitJob.Builder stage) {
    SqlProgram.Step step = stage.getProgram().getStage().getSql().getStep();
    if (step == SqlProgram.Step.SURVEY) {
      stage.setWholeFileBytes(Judgements.WHOLE_FILE_BYTES);
      stage.getProgramBuilder().setTimeoutMillis(Judgements.SURVEY_TIMEOUT.toMillis());
    } else if (step == SqlProgram.Step.PLAN) {
      stage
          .getProgramBuilder()
          .getStageBuilder()
          .setUnplanned(query.plan())
          .addAllOutlines(outlines(query));
    }
  }

  /** What a task has planned, with all that isn't a task's to decide as it was submitted. */
  static QueryPlan adopted(QueryPlan unplanned, Winner planner) {
    QueryPlan.Builder plan =
        planner.getOutput().getPlanned().getPlan().toBuilder()
            .clearUnplanned()
            .clearChange()
            .clearParquet()
            .setStatement(unplanned.getStatement())
            .setPlannedBy(planner.getPeer());
    return (unplanned.hasParquet() ? plan.setParquet(unplanned.getParquet()) : plan).build();
  }

  private static List<OutlinedTable> outlines(LoggedQuery query) {
    return query.tables().map(files -> outline(files, query.spec().getSnapshotsList())).toList();
  }

  private static OutlinedTable outline(FileList files, List<String> snapshots) {
    var outline = OutlinedTable.newBuilder();
    for (int file = 0; file < files.count(); file++) {
      PackedManifest packed = files.manifest(file);
      Manifest.Builder head = packed.head().clearKey().clearUnpacked();
      PackedManifest text = packed.unpacked();
      if (text != null) {
        head.getUnpackedBuilder().setSize(text.size());
      }
      if (file == 0 || !packed.columnsKey().equals(files.manifest(file - 1).columnsKey())) {
        head.setColumns(packed.columns());
      }
      if (head.getTable().hasLoads()) {
        head.getTableBuilder().getLoadsBuilder().clear();
      }
      outline
          .addFilesBuilder()
          .setPath(files.path(file))
          .setSnapshotDepth(FilePlace.snapshotDepth(files.path(file), snapshots))
          .setManifest(head);
    }
    return outline.build();
  }

  private static QueryStage stage(int number, SqlProgram.Builder program) {
    // Neither has a stepwise form to fall back on.
    return QueryStage.newBuilder().setNumber(number).setProgram(program.setStepwise(true)).build();
  }
}
