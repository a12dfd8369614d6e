package org.deskfarm.engine.stage;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.infer.FileSchema;
import org.deskfarm.format.object.ExtentFiles;
import org.deskfarm.format.text.OptionsInForce;
import org.deskfarm.format.wire.MapTask;
import org.deskfarm.format.wire.PlannedQuery;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.Split;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlSource;
import org.deskfarm.format.wire.StageProgram;
import org.deskfarm.format.wire.SurveyedSplit;
import org.deskfarm.format.wire.TaskFailure;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TextOptions;
import org.deskfarm.format.wire.Workload;
import org.deskfarm.query.Cutter;
import org.deskfarm.query.Fragments;
import org.deskfarm.query.PlanSizes;
import org.deskfarm.sql.block.BlockColumn;
import org.deskfarm.sql.block.RowBlock;
import org.deskfarm.sql.plan.QueryPlanner;
import org.deskfarm.sql.plan.RefusedStatementException;
import org.deskfarm.sql.plan.StoredAnswers;
import org.deskfarm.sql.run.DuckDbDatabase;
import org.deskfarm.sql.run.DuckDbLibrary;

/** A task of either stage by which a query is planned on the cluster. */
final class PlanningTask {
  private static final List<SqlColumn> BLOB = Fragments.FUNCTION_OUTPUT;

  private PlanningTask() {}

  static TaskOutput survey(Workload workload, TaskContext context, ExtentFiles files)
      throws IOException {
    MapTask map = workload.getTask().getMap();
    StageProgram stage = workload.getTask().getProgram().getStage();
    var stored = new StoredSources(workload, files, context);
    var blocks = new BlockChunks(workload);
    RowBlock row = RowBlock.of(BLOB);
    for (int done = 0; done < map.getSplitsCount(); done++) {
      context.progress((double) done / map.getSplitsCount());
      Split split = map.getSplits(done);
      int table = stage.getSql().getMaps(split.getFragment()).getSources(0).getTable();
      TextOptions options =
          OptionsInForce.takesThoseOfQuery(split.getReading())
              ? stage.getTables(table).getForOutputs()
              : TextOptions.getDefaultInstance();
      SurveyedSplit found =
          SurveyedSplit.newBuilder()
              .setTable(table)
              .setNumber(map.getSplitNumbers(done))
              .setSchema(FileSchema.judge(stored.source(split), options).found(split.getPath()))
              .build();
      row.clear();
      row.columns().getFirst().addBytes(found.toByteArray());
      blocks.add(0, row);
    }
    return blocks.finish().setOutputRecords(map.getSplitsCount()).build();
  }

  static TaskOutput plan(
      Workload workload, TaskContext context, ExtentFiles files, DuckDbLibrary library)
      throws IOException {
    StageProgram stage = workload.getTask().getProgram().getStage();
    List<SurveyedSplit> surveyed = new ArrayList<>();
    for (SqlSource source : stage.getSql().getMaps(0).getSourcesList()) {
      try (SplitChain rows = new StoredSources(workload, files, context).whole(source)) {
        for (RowBlock block = RowBlock.of(BLOB); rows.next(block); ) {
          BlockColumn each = block.columns().getFirst();
          for (int row = 0; row < each.count; row++) {
            surveyed.add(
                SurveyedSplit.parser()
                    .parseFrom(each.text, (int) each.high[row], (int) each.low[row]));
          }
        }
      }
    }
    surveyed.sort(Comparator.comparingInt(SurveyedSplit::getNumber));
    try (var planner = new QueryPlanner(new DuckDbDatabase(library))) {
      List<SurveyedTable> tables =
          IntStream.range(0, stage.getOutlinesCount())
              .mapToObj(place -> new SurveyedTable(stage, place, surveyed))
              .toList();
      return TaskOutput.newBuilder()
          .setPlanned(plan(stage.getUnplanned(), tables, planner))
          .build();
    } catch (IllegalArgumentException e) {
      throw new TaskException(TaskFailure.Blame.INPUT, String.valueOf(e.getMessage()));
    }
  }

  private static PlannedQuery plan(
      QueryPlan unplanned, List<SurveyedTable> tables, QueryPlanner planner) {
    List<QueryTable> described = tables.stream().map(SurveyedTable::described).toList();
    List<String> paths = described.stream().map(QueryTable::getPath).toList();
    Function<String, QueryTable> byPath = path -> described.get(paths.indexOf(path));
    unplanned.getUnplanned().getViewsList().forEach(view -> planner.check(view, byPath));
    QueryPlan plan =
        StoredAnswers.checked(
            planner.plan(
                unplanned.getUnplanned().getStatement(),
                unplanned.getUnplanned().getParametersMap(),
                byPath,
                Cutter.limitsFor(described, unplanned.getLimits())),
            unplanned);
    var planned = PlannedQuery.newBuilder().setPlan(plan);
    for (int place = 0; place < tables.size(); place++) {
      SurveyedTable table = tables.get(place);
      BitSet needless = table.needless(plan, place);
      planned
          .addNeedless(ByteString.copyFrom(needless.toByteArray()))
          .getPlanBuilder()
          .getTablesBuilder(place)
          .clearDoubts()
          .setSkippedBytes(table.bytesOf(needless))
          .setScattered(Cutter.isScattered(plan, table.fileCount()));
    }
    PlannedQuery whole = planned.build();
    if (whole.getSerializedSize() > PlanSizes.MOST_BYTES) {
      throw new RefusedStatementException(PlanSizes.TOO_LARGE);
    }
    return whole;
  }
}
