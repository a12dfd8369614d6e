package org.deskfarm.cli.office;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.client.Cluster;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Releases;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.SwitchRelease;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code deskfarm admin switch}. */
@Command(
    name = "switch",
    description = "Switch every PC to a later release, which `status` shows as installed.")
final class SwitchCommand extends Subcommand implements Callable<Integer> {
  private static final Duration PAUSE = Duration.ofSeconds(2);

  @Parameters(paramLabel = "RELEASE", description = "Such as 1.2.0. There is no way back.")
  private String release = "";

  @Option(
      names = "--force",
      description = "Even if some PCs that are on lack it. They are away until it is installed.")
  private boolean force;

  @Override
  public Integer call() throws IOException, InterruptedException {
    require(Releases.isVersion(release), "a release has three numbers, such as 1.2.0");
    var order = SwitchRelease.newBuilder().setRelease(release).setForce(force);
    var request =
        Request.newBuilder().setAccess(AccessRequest.newBuilder().setSwitchRelease(order));
    try (Cluster cluster = connect(Duration.ofMinutes(3))) {
      // A leader may fall after it has agreed, and before it has logged the switch.
      while (!hasSwitched(cluster)) {
        ask(cluster, request);
        Thread.sleep(PAUSE);
      }
    }
    terminal()
        .result(
            "The office runs deskfarm " + release + ". A PC that is off switches when it returns.");
    return ExitStatus.DONE;
  }

  private boolean hasSwitched(Cluster cluster) throws IOException, InterruptedException {
    try {
      return cluster.status().getRelease().equals(release);
    } catch (Refused refused) {
      if (isByTheNewRelease(refused)) {
        return true;
      }
      throw refused;
    }
  }

  private void ask(Cluster cluster, Request.Builder request) throws InterruptedException {
    try {
      cluster.requests().ask(request);
    } catch (Unreachable _) {
      // The status tells what became of it.
    } catch (Refused refused) {
      if (refused.reason() != Refusal.Reason.UNAVAILABLE && !isByTheNewRelease(refused)) {
        throw refused;
      }
    }
  }

  private boolean isByTheNewRelease(Refused refused) {
    return refused.toMessage().getOfficeRelease().equals(release);
  }
}
