package org.deskfarm.cli.office;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.client.Cluster;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.core.quorum.log.QuorumStatus;
import org.deskfarm.format.wire.ClusterStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code deskfarm status}. */
@Command(
    name = "status",
    description = {
      "Show the peers, the coordinator and repair.",
      "If no leader answers in 5 s, it names a busy one, or the seats that are missing."
    })
public final class StatusCommand extends Subcommand implements Callable<Integer> {
  /** Longer than a failover, and short enough for someone who wonders what is wrong. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  @Option(names = "--peers", description = "List every peer.")
  private boolean peers;

  @Mixin private JsonOption format = new JsonOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Cluster cluster = connect(PATIENCE)) {
      try {
        ClusterStatus status = cluster.status();
        format.print(terminal(), () -> StatusJson.of(status), () -> StatusText.of(status, peers));
      } catch (Unreachable e) {
        QuorumStatus roll = cluster.rollCall();
        format.print(terminal(), () -> StatusJson.of(roll), () -> StatusText.of(roll));
        if (roll.missing().size() == roll.seats().size() && roll.reasons().isEmpty()) {
          throw e;
        }
      }
    }
    return ExitStatus.DONE;
  }
}
