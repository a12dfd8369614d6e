package org.deskfarm.cli.jobs;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.deskfarm.format.wire.SubmitJob;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which a job keeps its work, and reuses it. */
final class StateOptions {
  /** These decide how records are split and sorted, on which maps and reduces must agree. */
  private static final Pattern HADOOP_SETTING =
      Pattern.compile("(mapreduce|mapred|stream|map|num\\.key|io|deskfarm)\\..*");

  @Option(
      names = "--incremental",
      paramLabel = "STATE",
      description =
          "Keep the sorted runs at this store path, and map only the files that they lack. The map"
              + " must be pure.")
  private @Nullable String state;

  @Option(names = "--full", description = "With --incremental: make the state afresh.")
  private boolean full;

  @Option(
      names = "--reduce-param",
      paramLabel = "NAME=VALUE",
      description =
          "A parameter that only reduces are given, so kept state stays good when it changes. May"
              + " be repeated.")
  List<String> reduceParameters = new ArrayList<>();

  /**
   * @throws IllegalArgumentException if the options don't go together
   */
  SubmitJob.Builder apply(SubmitJob.Builder job, Set<String> reduceParameters) {
    for (String name : reduceParameters) {
      if (HADOOP_SETTING.matcher(name).matches()) {
        throw new IllegalArgumentException(
            name + " is a setting of the whole job; give it with -D, not --reduce-param");
      }
      job.getProgramBuilder().addReduceParameters(name);
    }
    if (state != null && state.isBlank()) {
      throw new IllegalArgumentException("--incremental needs a path in the store");
    } else if (state != null) {
      job.getIncrementalBuilder().setState(state).setFull(full);
    } else if (full) {
      throw new IllegalArgumentException("--full needs --incremental");
    }
    return job;
  }
}
