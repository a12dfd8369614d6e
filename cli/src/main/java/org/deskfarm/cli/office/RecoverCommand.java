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
import org.deskfarm.core.env.Releases;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.core.quorum.recovery.Survey;
import org.deskfarm.core.quorum.recovery.Survey.Source;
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
      description =
          "Take this peer's catalogue, though others have changes that it lacks. PEER:log or"
              + " PEER:copy picks one of its two.")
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
      names = "--incomplete",
      description =
          "Also bring back, below /recovered-incomplete, the whole files of puts and outputs that"
              + " lack some.")
  private boolean incomplete;

  @Option(
      names = "--discard-unnamed",
      description =
          "Afterwards, delete for good all that a lost history left and that has no name, on absent"
              + " PCs too. Implies --incomplete.")
  private boolean discardUnnamed;

  @Override
  public Integer call() throws IOException, InterruptedException {
    require(before >= 0, "--before is the number of an entry");
    incomplete |= discardUnnamed;
    Path authorityFile = authority != null ? authority : profile().resolveSibling(Authority.FILE);
    var keys = new Rescue.Keys(authorityFile, trustRevoked);
    try (var rescue = new Rescue(profile(), peers.stream().map(this::address).toList(), keys)) {
      terminal().message("Asking the peers what they hold...");
      Survey survey = rescue.survey();
      new SourceChoice(from, before, fromTags).requireThisRelease(survey);
      if (survey.leader() != null) {
        salvageOnly(rescue, survey);
        return ExitStatus.DONE;
      }
      require(!discardUnnamed, "recover first, and read what it says, before --discard-unnamed");
      recover(rescue, survey);
    }
    return ExitStatus.DONE;
  }

  private void recover(Rescue rescue, Survey first) throws IOException, InterruptedException {
    var choice = new SourceChoice(from, before, fromTags);
    Source announced = choice.among(first);
    terminal().result(describe(first, announced));
    SourceChoice.founder(first, announced);
    Survey survey = dryRun ? first : freeze(rescue, announced);
    Source source = choice.among(survey);
    CatalogueCopy opened = null;
    while (opened == null) {
      try {
        opened = rescue.open(source);
      } catch (Rescue.Unusable unusable) {
        terminal().message("Passing over a source: " + unusable.getMessage());
        source = choice.insteadOf(source, survey);
      }
    }
    if (!source.covers(announced) || !announced.covers(source)) {
      terminal().result(describe(survey, source));
    }
    Contact founder = SourceChoice.founder(survey, source);
    if (!dryRun) {
      rescue.refound(source, founder, opened, before);
      terminal()
          .result("Recovered. Run `deskfarm fsck`, and submit again any job that was running.");
      salvageAfter(rescue, first);
    }
  }

  private static Survey freeze(Rescue rescue, Source announced)
      throws Unreachable, InterruptedException {
    Survey survey = rescue.freeze();
    if (survey.leader() != null) {
      throw working(survey);
    } else if (!announced.isBlank()
        && survey.sources().stream().noneMatch(source -> source.covers(announced))) {
      throw new Unreachable(
          "peer "
              + announced.peer().getName()
              + " stopped answering, so nothing was changed; run this again");
    }
    return survey;
  }

  private void salvageAfter(Rescue rescue, Survey survey) throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      awaitPeers(cluster, survey.answers());
      cluster.recallBackups(profile());
      if (cluster.names().trash().stream().anyMatch(item -> item.getExpiresMillis() == 0)) {
        terminal().result(SalvageReport.TRASH_IS_HELD);
      }
      Salvager salvager = rescue.salvager(cluster.requests());
      Findings found = salvager.search();
      bringBack(salvager);
      if (SalvageReport.showsLoss(found) || found.otherObjects() > 0 || !found.absent().isEmpty()) {
        terminal().result(SalvageReport.of(found, true, incomplete) + "\n" + SalvageReport.ADVICE);
      }
      var _ = mendTables(salvager);
    }
  }

  private void bringBack(Salvager salvager) throws Unreachable, InterruptedException {
    salvager.bringBack();
    if (incomplete) {
      salvager.bringBackIncomplete();
    }
  }

  /** Whether any table lacked files. */
  private boolean mendTables(Salvager salvager) throws IOException, InterruptedException {
    String notice = dryRun ? "" : salvager.mendTables();
    if (!notice.isEmpty()) {
      terminal().result(notice);
    }
    return !notice.isEmpty();
  }

  private static void awaitPeers(Cluster cluster, int peers)
      throws Unreachable, InterruptedException {
    for (int polls = 0; polls < POLLS && present(cluster.status()) < peers; polls++) {
      Thread.sleep(POLL_MILLIS);
    }
  }

  private static long present(ClusterStatus status) {
    return status.getPeersList().stream().filter(peer -> peer.getPresence() == PRESENT).count();
  }

  /** The coordinator works, but PCs that an earlier recovery missed may be back. */
  private void salvageOnly(Rescue rescue, Survey survey) throws IOException, InterruptedException {
    try (Cluster cluster = connect(LEADER_PATIENCE)) {
      if (!leaderAnswers(cluster)) {
        throw working(survey);
      }
      Salvager salvager = rescue.salvager(cluster.requests());
      Findings found = salvager.search();
      if (!SalvageReport.showsLoss(found) && !discardUnnamed) {
        // An earlier run may have been cut short once it had brought back the files.
        if (mendTables(salvager)) {
          return;
        }
        throw working(survey);
      }
      if (!dryRun) {
        bringBack(salvager);
      }
      terminal().result(SalvageReport.of(found, !dryRun, incomplete));
      var _ = mendTables(salvager);
      if (discardUnnamed && !dryRun) {
        cluster.recallBackups(profile());
        salvager.discardUnnamed();
        terminal().result("Whatever still has no name will be deleted, and can't come back.");
      } else {
        terminal().result(SalvageReport.ADVICE);
      }
    }
  }

  /** Only the administrator may be cut off from the leader. */
  private static boolean leaderAnswers(Cluster cluster) throws InterruptedException {
    try {
      var _ = cluster.status();
      return true;
    } catch (Unreachable _) {
      return false;
    }
  }

  private static Refused working(Survey survey) {
    return new Refused(
        Refusal.Reason.INVALID,
        "there is nothing to recover: peer " + survey.leader() + " leads a quorum");
  }

  private Contact address(String peer) {
    require(peer.matches("[^:\\s]+(:\\d{1,5})?"), "--peer is HOST or HOST:PORT");
    String[] parts = peer.split(":", 2);
    return Contact.newBuilder()
        .setHost(parts[0])
        .setPort(parts.length == 2 ? Integer.parseInt(parts[1]) : PeerOptions.DEFAULT_PORT)
        .build();
  }

  private String describe(Survey survey, Source source) {
    if (source.isBlank()) {
      return Units.count(survey.answers(), "peer")
          + " answered, and none has a catalogue that can be used. The new one begins empty, and"
          + " files come back from the tags that their holders keep. Users, quotas, policy and jobs"
          + " don't.";
    }
    List<String> lines = new ArrayList<>();
    lines.add(
        "%s answered. The %s catalogue is %s."
            .formatted(
                Units.count(survey.answers(), "peer"),
                from == null ? "newest" : "chosen",
                SourceChoice.name(source)));
    lines.add(
        "A put or a job's commit is acknowledged only once three PCs have it, so none is missing"
            + " unless those are all off or destroyed.");
    if (SourceChoice.undoes(survey, source, before)) {
      lines.add("Some peer has seen changes that it lacks, which will be undone.");
    }
    if (survey.awaitsLaterRelease()) {
      lines.add(
          "This calls off the switch to deskfarm %s, and the office goes on with %s."
              .formatted(survey.officeRelease(), Releases.own().getVersion()));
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
