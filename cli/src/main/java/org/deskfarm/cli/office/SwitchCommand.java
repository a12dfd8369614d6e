package org.deskfarm.cli.office;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.RetryPacer;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Releases;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.core.quorum.log.QuorumStatus;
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
  private static final int MOST_ROLL_CALLS = 40;

  @Parameters(paramLabel = "RELEASE", description = "Such as 1.2.0. There is no way back.")
  private String release = "";

  @Option(
      names = "--force",
      description = "Even if some PCs that are on lack it. They are away until it is installed.")
  private boolean force;

  @Option(
      names = "--stop",
      description =
          "Only stop the office, ready for any later release. For peers that run from a checkout.")
  private boolean stop;

  @Override
  public Integer call() throws IOException, InterruptedException {
    require(Releases.isVersion(release), "a release has three numbers, such as 1.2.0");
    var order = SwitchRelease.newBuilder().setRelease(release).setForce(force).setStop(stop);
    var request =
        Request.newBuilder().setAccess(AccessRequest.newBuilder().setSwitchRelease(order));
    try (Cluster cluster = connect(Duration.ofMinutes(3))) {
      if (stop) {
        terminal().result(stop(cluster, request));
        return ExitStatus.DONE;
      }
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

  /** Returns what to tell the administrator. */
  private static String stop(Cluster cluster, Request.Builder request)
      throws IOException, InterruptedException {
    RetryPacer.whileUnavailable(() -> cluster.requests().ask(request));
    String own = Releases.own().getVersion();
    for (int calls = 0; calls < MOST_ROLL_CALLS; calls++) {
      QuorumStatus roll = cluster.rollCall();
      // Peers that have a later release take up the stop at once, perhaps between two roll calls.
      if (Releases.isAfter(roll.release(), own)) {
        return "The office has stopped, and has started again with deskfarm "
            + roll.release()
            + ".";
      }
      Map<String, String> stopped = roll.reasons();
      if (2 * roll.seats().stream().filter(stopped::containsKey).count() > roll.seats().size()) {
        return "The office has stopped. Start its peers again from any release after " + own + ".";
      }
    }
    throw new Unreachable("the seats have not stopped; see `status`, and run this again");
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
