package org.deskfarm.cli.office;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.text.Units;
import org.deskfarm.client.Rescue;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.core.seats.Recovery.Source;
import org.deskfarm.core.seats.Recovery.Survey;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.net.Authority;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code deskfarm admin recover}. */
@Command(
    name = "recover",
    description = {
      "Rebuild a coordinator whose majority of seats is destroyed.",
      "It starts a new epoch from the newest catalogue on any running peer, and says what may be"
          + " missing. If the seats are only switched off, switch them on instead: once they learn"
          + " of the new epoch, they erase whatever newer changes they hold."
    })
public final class RecoverCommand extends Subcommand implements Callable<Integer> {
  @Option(names = "--dry-run", description = "Say what would be recovered, and change nothing.")
  private boolean dryRun;

  @Option(
      names = "--authority",
      paramLabel = "FILE",
      description =
          "Opens a sealed copy if no seat survives. Default: authority.pem by the profile.")
  private @Nullable Path authority;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var rescue = new Rescue(profile())) {
      terminal().message("Asking the peers what they hold...");
      Survey survey = rescue.survey();
      Source source = survey.best();
      if (survey.answers() == 0) {
        throw new Unreachable("no peer answers; start as many as you can, then run this again");
      } else if (survey.leader() != null) {
        throw new Refused(
            Refusal.Reason.INVALID,
            "there is nothing to recover: peer " + survey.leader() + " leads a quorum");
      } else if (source == null) {
        throw new Refused(
            Refusal.Reason.NOT_FOUND,
            "the catalogue is on none of the "
                + Units.count(survey.answers(), "peer")
                + " that answered; start more, then run this again");
      }
      terminal().result(describe(survey, source));
      if (!dryRun) {
        rescue.refound(
            source, authority != null ? authority : profile().resolveSibling(Authority.FILE));
        terminal()
            .result("Recovered. Run `deskfarm fsck`, and submit again any job that was running.");
      }
    }
    return ExitStatus.DONE;
  }

  private static String describe(Survey survey, Source source) {
    long time = source.head().getTimeMillis();
    List<String> lines = new ArrayList<>();
    lines.add(
        "%s answered. The newest catalogue is the %s on peer %s%s."
            .formatted(
                Units.count(survey.answers(), "peer"),
                source.sealed() ? "sealed copy" : "log",
                source.peer().getName(),
                time == 0 ? "" : ", as of " + Units.date(time)));
    lines.add(
        survey.certainLoss()
            ? "Later changes were committed, and are missing from it."
            : "Nobody who answered has seen a later change, but the very last may still be"
                + " missing.");
    lines.add("A missing change is a put, move, removal or job commit that will be undone.");
    if (!survey.silentMembers().isEmpty()) {
      lines.add(
          "These held the log and did not answer, so theirs may be newer: "
              + String.join(", ", survey.silentMembers())
              + ".");
    }
    return String.join("\n", lines);
  }
}
