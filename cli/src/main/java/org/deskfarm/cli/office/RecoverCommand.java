package org.deskfarm.cli.office;

import static org.deskfarm.format.wire.Presence.PRESENT;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.text.Units;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.Rescue;
import org.deskfarm.client.salvage.Salvager;
import org.deskfarm.client.salvage.Salvager.Findings;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.core.seats.Survey;
import org.deskfarm.core.seats.Survey.Source;
import org.deskfarm.format.wire.CatalogueCopy;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.Contact;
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
      "It starts a new epoch from the catalogue that has every change of every running peer, and"
          + " says what may be missing. If the seats are only switched off, switch them on instead:"
          + " once they learn of the new epoch, they set aside whatever newer changes they hold.",
      "Files that the catalogue lacks then come back below /recovered. Run it again for those of"
          + " PCs that return later."
    })
public final class RecoverCommand extends Subcommand implements Callable<Integer> {
  private static final String LAST_RESORT =
      "If every seat and keeper is destroyed, --from-tags brings files back from their holders";
  private static final Duration LEADER_PATIENCE = Duration.ofSeconds(15);

  /** For the peers to find the new leader. */
  private static final int POLLS = 100;

  private static final long POLL_MILLIS = 200;

  @Option(names = "--dry-run", description = "Say what would be recovered, and change nothing.")
  private boolean dryRun;

  @Option(
      names = "--authority",
      paramLabel = "FILE",
      description = "Opens sealed copies and tags. Default: authority.pem by the profile.")
  private @Nullable Path authority;

  @Option(
      names = "--peer",
      paramLabel = "HOST[:PORT]",
      description = "A running peer, if none that this profile knows of is left.")
  private List<String> peers = new ArrayList<>();

  @Option(
      names = "--from",
      paramLabel = "PEER",
      description = "Take this peer's catalogue, though others have changes that it lacks.")
  private @Nullable String from;

  @Option(
      names = "--before",
      paramLabel = "ENTRY",
      description = "Leave out this entry of the log, which stops every seat, and all after it.")
  private long before;

  @Option(
      names = "--from-tags",
      description =
          "If no catalogue can be used, begin with an empty one, though some PCs are off.")
  private boolean fromTags;

  @Option(names = "--trust-revoked", description = "Believe what a revoked PC sealed as leader.")
  private boolean trustRevoked;

  @Option(
      names = "--discard-unnamed",
      description =
          "Afterwards, delete for good all that a lost history left and that has no name, on absent"
              + " PCs too.")
  private boolean discardUnnamed;

  @Override
  public Integer call() throws IOException, InterruptedException {
    require(before >= 0, "--before is the number of an entry");
    Path authorityFile = authority != null ? authority : profile().resolveSibling(Authority.FILE);
    var keys = new Rescue.Keys(authorityFile, trustRevoked);
    try (var rescue = new Rescue(profile(), peers.stream().map(this::address).toList(), keys)) {
      terminal().message("Asking the peers what they hold...");
      Survey survey = rescue.survey();
      if (survey.leader() != null) {
        salvageOnly(rescue, survey);
        return ExitStatus.DONE;
      }
      require(!discardUnnamed, "recover first, and read what it says, before --discard-unnamed");
      Source source = choose(survey);
      terminal().result(describe(survey, source));
      if (!dryRun) {
        founder(survey, source);
        recover(rescue, source);
        terminal()
            .result("Recovered. Run `deskfarm fsck`, and submit again any job that was running.");
        salvageAfter(rescue, survey);
      }
    }
    return ExitStatus.DONE;
  }

  private void recover(Rescue rescue, Source announced) throws IOException, InterruptedException {
    Survey survey = rescue.freeze();
    if (survey.leader() == null
        && !announced.isBlank()
        && survey.sources().stream().noneMatch(source -> source.covers(announced))) {
      throw new Unreachable(
          "peer "
              + announced.peer().getName()
              + " stopped answering, so nothing was changed; run this again");
    }
    do {
      Source source = choose(survey);
      try {
        Contact founder = founder(survey, source);
        CatalogueCopy opened = rescue.open(source);
        if (!source.covers(announced) || !announced.covers(source)) {
          terminal().result(describe(survey, source));
        }
        rescue.refound(source, founder, opened, before);
        return;
      } catch (Rescue.Unusable unusable) {
        survey = survey.only(other -> !other.equals(source));
        if (unusable.hasRevokedSealer()
            && !fromTags
            && survey.sources().stream().noneMatch(other -> other.covers(source))) {
          throw new Refused(
              Refusal.Reason.INVALID,
              unusable.getMessage() + ". If not, add --from-tags to go on without that copy");
        }
        terminal().message("Passing over a source: " + unusable.getMessage());
      }
    } while (!survey.sources().isEmpty() || fromTags);
    throw new Refused(
        Refusal.Reason.NOT_FOUND,
        "no copy that was found can be opened; start more peers, then run this again. "
            + LAST_RESORT);
  }

  private void salvageAfter(Rescue rescue, Survey survey) throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      ClusterStatus status = cluster.status();
      for (int polls = 0; polls < POLLS && stillArriving(status, survey); polls++) {
        Thread.sleep(POLL_MILLIS);
        status = cluster.status();
      }
      if (status.getFeatureLevel() >= 2) {
        Salvager salvager = rescue.salvager(cluster.requests());
        Findings found = salvager.search();
        salvager.bringBack();
        if (SalvageReport.showsLoss(found) || found.otherObjects() > 0) {
          terminal().result(SalvageReport.of(found, true) + "\n" + SalvageReport.ADVICE);
        }
      }
    }
  }

  private static boolean stillArriving(ClusterStatus status, Survey survey) {
    return status.getPeersList().stream().filter(peer -> peer.getPresence() == PRESENT).count()
        < survey.answers();
  }

  /** The coordinator works, but PCs that an earlier recovery missed may be back. */
  private void salvageOnly(Rescue rescue, Survey survey) throws IOException, InterruptedException {
    try (Cluster cluster = connect(LEADER_PATIENCE)) {
      if (!mayHaveUnnamed(cluster)) {
        throw working(survey);
      }
      Salvager salvager = rescue.salvager(cluster.requests());
      Findings found = salvager.search();
      if (!SalvageReport.showsLoss(found) && !discardUnnamed) {
        throw working(survey);
      }
      if (!dryRun) {
        salvager.bringBack();
      }
      terminal().result(SalvageReport.of(found, !dryRun));
      if (discardUnnamed && !dryRun) {
        salvager.discardUnnamed();
        terminal().result("Whatever still has no name will be deleted, and can't come back.");
      } else {
        terminal().result(SalvageReport.ADVICE);
      }
    }
  }

  /** Only the administrator may be cut off from the leader. */
  private static boolean mayHaveUnnamed(Cluster cluster) throws InterruptedException {
    try {
      return cluster.status().getFeatureLevel() >= 2;
    } catch (Unreachable _) {
      return false;
    }
  }

  private static Refused working(Survey survey) {
    return new Refused(
        Refusal.Reason.INVALID,
        "there is nothing to recover: peer " + survey.leader() + " leads a quorum");
  }

  private Source choose(Survey survey) throws Unreachable {
    Survey allowed =
        survey.only(
            source ->
                (from == null || source.peer().getName().equals(from))
                    && (before == 0
                        || !source.sealed()
                        || source.head().getPosition().getIndex() < before));
    if (survey.answers() == 0) {
      throw new Unreachable("no peer answers; start as many as you can, then run this again");
    } else if (survey.leader() != null) {
      throw working(survey);
    } else if (survey.sources().isEmpty()) {
      return blank(survey);
    } else if (from == null && before == 0 && !survey.fatalEntries().isEmpty()) {
      var fatal = survey.fatalEntries().firstEntry();
      throw new Refused(
          Refusal.Reason.INVALID,
          "entry %d of the log has twice stopped peer %s. If it lacked memory, give the seats more and restart them. Otherwise leave that entry out, with --before %1$d"
              .formatted(fatal.getValue(), fatal.getKey()));
    } else if (from != null) {
      return allowed
          .best()
          .or(() -> allowed.sources().stream().findFirst())
          .orElseThrow(
              () ->
                  new Refused(Refusal.Reason.NOT_FOUND, "no catalogue was found on peer " + from));
    }
    return allowed
        .best()
        .orElseThrow(
            () ->
                new Refused(
                    Refusal.Reason.INVALID,
                    "the peers hold different histories, each with changes of its own: "
                        + String.join(
                            "; ", survey.branches().stream().map(RecoverCommand::name).toList())
                        + ". Choose one with --from PEER. The others will be set aside"));
  }

  /** A PC that is only off may have the whole catalogue, which an empty one would supersede. */
  private Source blank(Survey survey) {
    boolean allowed = fromTags || (survey.allAnswered() && survey.unreadable().isEmpty());
    String none =
        "the catalogue is on none of the "
            + Units.count(survey.answers(), "peer")
            + " that answered";
    if (!allowed) {
      throw new Refused(
          Refusal.Reason.NOT_FOUND, none + "; start more, then run this again. " + LAST_RESORT);
    }
    return survey
        .blank()
        .orElseThrow(
            () ->
                new Refused(
                    Refusal.Reason.UNAVAILABLE,
                    none
                        + ", and none may hold a seat. Start a desktop, or make one with `deskfarm"
                        + " cluster add-desktop`, then run this again"));
  }

  private static Contact founder(Survey survey, Source source) {
    return survey
        .founder(source)
        .orElseThrow(
            () ->
                new Refused(
                    Refusal.Reason.UNAVAILABLE,
                    "peer "
                        + source.peer().getName()
                        + (source.sealed()
                            ? " has a sealed copy, but no peer that answered may hold a seat and"
                                + " can write to its disk. Start a desktop, or make one with"
                                + " `deskfarm cluster add-desktop`"
                            : " has the log, but its disk is full or read-only. Mend that")
                        + ", then run this again"));
  }

  private Contact address(String peer) {
    require(peer.matches("[^:\\s]+(:\\d{1,5})?"), "--peer is HOST or HOST:PORT");
    String[] parts = peer.split(":", 2);
    return Contact.newBuilder()
        .setHost(parts[0])
        .setPort(parts.length == 2 ? Integer.parseInt(parts[1]) : PeerOptions.DEFAULT_PORT)
        .build();
  }

  private static String name(Source source) {
    long time = source.head().getTimeMillis();
    return "the %s on peer %s%s"
        .formatted(
            source.sealed() ? "sealed copy" : "log",
            source.peer().getName(),
            time == 0 ? "" : ", as of " + Units.date(time));
  }

  private String describe(Survey survey, Source source) {
    if (source.isBlank()) {
      return Units.count(survey.answers(), "peer")
          + " answered, and none has a catalogue that can be used. The new one begins empty, and"
          + " files come back from the tags that their holders keep. Users, policy and jobs don't.";
    }
    List<String> lines = new ArrayList<>();
    lines.add(
        "%s answered. The %s catalogue is %s."
            .formatted(
                Units.count(survey.answers(), "peer"),
                from == null ? "newest" : "chosen",
                name(source)));
    lines.add(
        "A put or a job's commit is acknowledged only once three PCs have it, so none is missing"
            + " unless those are all off or destroyed.");
    if (survey.lacksCommits(source) || (before != 0 && survey.committedFrom(before, source))) {
      lines.add("Some peer has seen changes that it lacks, which will be undone.");
    }
    if (!survey.unreadable().isEmpty()) {
      lines.add(
          "These could not read all of their log or copy, so theirs may be newer: "
              + String.join(", ", survey.unreadable())
              + ".");
    }
    if (!survey.silentHolders().isEmpty()) {
      lines.add(
          "These held the log or a copy and did not answer, so theirs may be newer: "
              + String.join(", ", survey.silentHolders())
              + ".");
    }
    return String.join("\n", lines);
  }
}
