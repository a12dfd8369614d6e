package org.deskfarm.query;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryStage;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlFragment;
import org.deskfarm.format.wire.SqlProgram;
import org.deskfarm.format.wire.SqlSource;
import org.deskfarm.format.wire.StageSize;

/** Tells in words which jobs a query would run. */
public final class QueryExplanation {
  private final QueryPlan plan;
  private final StringBuilder text = new StringBuilder();

  /** The stages' numbers, in the order in which they start. */
  private final List<Integer> started = new ArrayList<>();

  private QueryExplanation(QueryPlan plan) {
    this.plan = plan;
  }

  public static String of(QueryPlan plan) {
    return new QueryExplanation(plan).write();
  }

  private String write() {
    Map<Integer, StageSize> assumed = new HashMap<>();
    for (List<QueryStage> ready = Cutter.ready(plan, assumed);
        !ready.isEmpty();
        ready = Cutter.ready(plan, assumed)) {
      for (QueryStage stage : ready) {
        assumed.put(stage.getNumber(), StageSize.getDefaultInstance());
        started.add(stage.getNumber());
        job(stage.getProgram());
      }
    }
    if (started.size() > 1) {
      text.append(
          "These are the jobs if each one's output proves small. A large one is shuffled"
              + " instead.\n");
    }
    return text.toString();
  }

  private void job(SqlProgram program) {
    text.append("Job ")
        .append(started.size())
        .append(program.getAnswer() ? ", the answer\n" : "\n");
    for (SqlFragment map : program.getMapsList()) {
      fragment(
          map.getSourcesList().stream().allMatch(SqlSource::getBroadcast) ? "One map" : "Maps",
          map);
    }
    if (program.hasReduce()) {
      fragment(
          switch (program.getPartitions()) {
            case 0 -> "Reduces, by key";
            case 1 -> "One reduce";
            default -> program.getPartitions() + " reduces, in order";
          },
          program.getReduce());
    }
  }

  private void fragment(String title, SqlFragment fragment) {
    text.append("  ").append(title).append('\n');
    for (int place = 0; place < fragment.getSourcesCount(); place++) {
      text.append("    source(")
          .append(place)
          .append("): ")
          .append(source(fragment.getSources(place)))
          .append('\n');
    }
    text.append("    ").append(fragment.getSelect()).append('\n');
  }

  private String source(SqlSource source) {
    String share =
        source.getSliced()
            ? "the matching slices of "
            : source.getBroadcast() ? "all of " : "a share of ";
    if (source.hasTable()) {
      return source.getColumnsList().stream()
          .map(SqlColumn::getName)
          .collect(joining(", ", share + plan.getTables(source.getTable()).getPath() + " (", ")"));
    }
    return source.hasStage()
        ? share + "job " + (started.indexOf(source.getStage()) + 1) + "'s output"
        : "what the job's map fragment " + (source.getExchange() + 1) + " sent";
  }
}
