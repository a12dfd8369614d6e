package org.deskfarm.cli.sql;

import org.deskfarm.cli.command.Size;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.format.wire.CutLimits;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.query.Cutter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a query is shared out among tasks. No choice here changes its answer. */
final class CutOptions {
  @Option(
      names = "--broadcast",
      paramLabel = "SIZE",
      description =
          "The largest side of a join that every task is sent whole. Default: a 32nd of --memory.")
  private @Nullable Size broadcast;

  @Option(
      names = "--one-task",
      paramLabel = "SIZE",
      description =
          "The most rows from an earlier stage that are left to a single task. Default: a 64th of"
              + " --memory.")
  private @Nullable Size oneTask;

  @Option(names = "--maps", paramLabel = "M", description = "Aim for this many maps in each stage.")
  private int maps;

  @Option(
      names = "--reducers",
      paramLabel = "R",
      description = "The reduces of each stage that shuffles by key.")
  private int reducers;

  void apply(Subcommand command, SubmitJob.Builder job) {
    command.require(maps >= 0 && reducers >= 0, "--maps and --reducers can't be negative");
    job.setMaps(maps).setReducers(reducers);
  }

  CutLimits limits(long memoryBytes) {
    CutLimits.Builder limits = Cutter.usualLimits(memoryBytes).toBuilder();
    if (broadcast != null) {
      limits.setBroadcastBytes(broadcast.bytes());
    }
    if (oneTask != null) {
      limits.setTaskBytes(Math.max(1, oneTask.bytes()));
    }
    long least = maps > 0 ? 0 : Math.min(limits.getBroadcastBytes(), limits.getTaskBytes());
    return limits.setSmallTableBytes(Math.min(limits.getSmallTableBytes(), least)).build();
  }
}
