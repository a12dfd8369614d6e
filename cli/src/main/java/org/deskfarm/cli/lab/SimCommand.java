package org.deskfarm.cli.lab;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.cli.command.Size;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.text.Units;
import org.deskfarm.format.policy.OfficePolicy;
import org.deskfarm.format.policy.OfficePolicy.PolicyKey;
import org.deskfarm.format.topology.Tier;
import org.deskfarm.format.wire.Policy;
import org.deskfarm.format.wire.PolicyChange;
import org.deskfarm.lab.local.Trace;
import org.deskfarm.lab.night.Night;
import org.deskfarm.lab.night.Nights;
import org.deskfarm.lab.office.Hardware;
import org.deskfarm.lab.office.Hosting;
import org.deskfarm.lab.office.OfficeForecast;
import org.deskfarm.lab.office.OfficeModel;
import org.deskfarm.lab.office.Premises;
import org.deskfarm.lab.office.Processor;
import org.deskfarm.lab.office.Scenario;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code deskfarm sim}. */
@Command(
    name = "sim",
    description = {
      "Ask whether an office is big enough.",
      "Runs the store's own decisions, and a model of the nightly job, on modelled PCs."
    })
public final class SimCommand extends Subcommand implements Callable<Integer> {
  private static final int MOST_PEERS = 20_000;
  private static final int MOST_PLACES = 100;
  private static final int MOST_NIGHTS = 10_000;
  private static final int MOST_CHUNKS = 4_000_000;
  private static final int MOST_OTHER_JOBS = 999;
  private static final long MEMORY_PER_PEER = 250_000;
  private static final long DATA_PER_MEMORY = 30_000;
  private static final int CHUNKS_PER_PEER = 4;
  private static final int FEWEST_CHUNKS = 1_000;

  @Option(names = "--peers", paramLabel = "N", description = "PCs. Default: 4000.")
  private int peers = 4_000;

  @Option(names = "--cores", paramLabel = "N", description = "That each PC gives. Default: 2.")
  private double cores = 2;

  @Option(
      names = "--core-speed",
      paramLabel = "N",
      description = "9 over the CPU s/GB that bench/risk takes on such a PC. Default: 1.")
  private double coreSpeed = 1;

  @Option(
      names = "--network-cpu",
      paramLabel = "SECONDS",
      description = "CPU time that a tunnel adds to each GB sent. Default: 0.")
  private double networkCpu;

  @Option(names = "--disk", paramLabel = "SIZE", description = "Spare on each PC. Default: 100GB.")
  private Size disk = new Size(100_000_000_000L);

  @Option(names = "--disk-speed", paramLabel = "SIZE", description = "A second. Default: 100MB.")
  private Size diskSpeed = new Size(100_000_000);

  @Option(
      names = "--read-speed",
      paramLabel = "SIZE",
      description = "At full size: a second, if reads are limited apart from --disk-speed.")
  private Size readSpeed = new Size(0);

  @Option(
      names = "--peers-per-machine",
      paramLabel = "N",
      description = "At full size: so many pool their cores and disks, as on a bed. Default: 1.")
  private int peersPerMachine = 1;

  @Option(names = "--port-gbit", paramLabel = "N", description = "Each PC's port. Default: 1.")
  private double portGigabits = 1;

  @Option(names = "--data", paramLabel = "SIZE", description = "Before compression. Default: 60TB.")
  private Size data = new Size(60_000_000_000_000L);

  @Option(names = "--reads", paramLabel = "SIZE", description = "The job's input. Default: all.")
  private @Nullable Size reads;

  @Option(
      names = "--cpu-per-gb",
      paramLabel = "SECONDS",
      description = "CPU time for a GB of the job's input, at --core-speed 1. Default: 9.")
  private double cpuPerGigabyte = 9;

  @Option(names = "--maps", paramLabel = "N", description = "As for run.")
  private int maps;

  @Option(names = "--reducers", paramLabel = "N", description = "As for run.")
  private int reducers;

  @Option(
      names = "--start",
      paramLabel = "KIND",
      description = {
        "cold: the PCs have no worker (default). spare: each has an unused one.",
        "warm: the same job has just run."
      })
  private Scenario.Start start = Scenario.Start.COLD;

  @Option(
      names = "--trace",
      paramLabel = "FILE",
      description = "More absences, as for local churn, timed from the first job's start.")
  private @Nullable Path trace;

  @Option(names = "--nights", paramLabel = "N", description = "Default: 100, or 1 at full size.")
  private @Nullable Integer nights;

  @Option(
      names = "--full-size",
      description = "Play each night's job with every chunk, through the real scheduler.")
  private boolean fullSize;

  @Option(
      names = "--exodus",
      paramLabel = "WHEN",
      description = "At full size: people go home early, mid or late in the job.")
  private Night.@Nullable Exodus exodus;

  @Option(
      names = "--other-jobs",
      paramLabel = "N",
      description = "At full size: more jobs over the same input, at a lower priority.")
  private int otherJobs;

  @Option(
      names = "--kill-leader",
      paramLabel = "SECONDS",
      description = "At full size: so far into the job. May be given several times.")
  private List<Double> leaderKills = List.of();

  @Option(
      names = "--incremental",
      description = "The job keeps its work, and maps only each day's new claims.")
  private boolean incremental;

  @Option(
      names = "--map-once",
      description = "At full size: the map isn't pure, so only one floor or site may run it.")
  private boolean mapOnce;

  @Option(names = "--seed", paramLabel = "N", description = "Default: 1.")
  private long seed = 1;

  @Option(
      names = "--office",
      paramLabel = "KIND",
      description = {
        "same: mostly the same 30%% leave at 17:00 (default). any: any 30%% do.",
        "busy: as same, and 75%% are in use by day. calm: nobody leaves.",
        "company: three sites that empty in turn, with laptops, and 54%% off at night."
      })
  private Scenario.Routine office = Scenario.Routine.SAME;

  @Option(names = "--trunk-gbit", paramLabel = "N", description = "Each floor's link. Default: 20.")
  private double trunkGigabits = 20;

  @Option(
      names = "--sites",
      paramLabel = "N",
      description = "Buildings. Default: 1, or 3 for a company.")
  private @Nullable Integer sites;

  @Option(
      names = "--floors",
      paramLabel = "N",
      description = "In each site. Default: 2, or 16 for a company.")
  private @Nullable Integer floors;

  @Option(names = "--site-gbit", paramLabel = "N", description = "Each site's link. Default: 40.")
  private double siteGigabits = 40;

  @Option(
      names = "--site-ms",
      paramLabel = "MS",
      description = "The round trip between sites. Only a night at full size feels it. Default: 1.")
  private double siteMillis = 1;

  @Option(
      names = "--dark",
      paramLabel = "floor|site",
      description = "One is without power from 16:00 until 08:00, another each night.")
  private @Nullable Tier dark;

  @Option(
      names = "--policy",
      paramLabel = "KIND",
      description = {
        "deskfarm (default). To compare it with: copies, which is deskfarm without parity;",
        "hdfs or carbonite, which repair as those systems do."
      })
  private Scenario.Policy policy = Scenario.Policy.DESKFARM;

  @Option(
      names = "--disk-copies",
      paramLabel = "N",
      description = "As the policy's disk_copies. Default: 6, or 4.25 if PCs are woken.")
  private String diskCopies = "";

  @Option(
      names = "--wake",
      negatable = true,
      description = "As the policy's wake. Default: only a company does.")
  private @Nullable Boolean wake;

  @Option(
      names = "--chunks",
      paramLabel = "N",
      description = "Modelled chunks: more are truer and slower. Default: 4 a PC, 1000 at least.")
  private @Nullable Integer chunks;

  @Mixin private final JsonOption format = new JsonOption();

  @Override
  public Integer call() throws IOException {
    Scenario scenario = scenario();
    // A coordinator would log every modelled PC's comings and goings.
    System.setProperty("org.slf4j.simpleLogger.log.org.deskfarm.core", "error");
    if (fullSize) {
      Nights.Result result = Nights.play(scenario, exodus, otherJobs, terminal()::message);
      format.print(terminal(), () -> SimReport.json(result), () -> SimReport.text(result));
      return ExitStatus.DONE;
    }
    var night = new AtomicInteger();
    OfficeForecast forecast =
        OfficeModel.run(
            scenario, day -> terminal().message(SimReport.line(night.incrementAndGet(), day)));
    format.print(terminal(), () -> SimReport.json(forecast), () -> SimReport.text(forecast));
    return ExitStatus.DONE;
  }

  private Scenario scenario() throws IOException {
    require(peers >= 3 && peers <= MOST_PEERS, "--peers must be from 3 to " + MOST_PEERS);
    int days = requireNonNullElse(nights, fullSize ? 1 : 100);
    require(days >= 1 && days <= MOST_NIGHTS, "--nights must be from 1 to " + MOST_NIGHTS);
    require(data.bytes() >= 1_000_000, "--data must be 1MB at least");
    long readBytes = reads == null ? data.bytes() : reads.bytes();
    require(readBytes > 0 && readBytes <= data.bytes(), "--reads must be a part of --data");
    int count = chunks == null ? Math.max(FEWEST_CHUNKS, CHUNKS_PER_PEER * peers) : chunks;
    require(
        count >= peers && count <= MOST_CHUNKS, "--chunks must be from --peers to " + MOST_CHUNKS);
    require(cpuPerGigabyte > 0 && cpuPerGigabyte <= 1e6, "--cpu-per-gb must be over 0, to 1000000");
    require(maps >= 0 && maps <= 1_000_000, "--maps must be from 0 to 1000000");
    require(reducers >= 0 && reducers <= 10_000, "--reducers must be from 0 to 10000");
    require(
        !incremental || (reads == null && policy == Scenario.Policy.DESKFARM),
        "--incremental goes with neither --reads nor another --policy");
    require(
        !mapOnce || (fullSize && !incremental),
        "--map-once needs --full-size, and no --incremental");
    checkFullSize();
    var job =
        new Scenario.Job(
            readBytes,
            cpuPerGigabyte,
            start,
            maps,
            reducers,
            incremental,
            !mapOnce,
            leaderKills.stream().map(at -> Duration.ofMillis(Math.round(1_000 * at))).toList());
    Trace absences =
        trace == null ? new Trace(List.of()) : Trace.read(trace, hardware().floorsInOrder());
    var scenario =
        new Scenario(
            hardware(), office, absences, policy, data.bytes(), count, job, days, seed, rules());
    require(scenario.fits(), "three copies of --data don't fit on so few PCs; see --disk");
    return scenario;
  }

  private OfficePolicy rules() {
    var change = PolicyChange.newBuilder();
    change.addSettingsBuilder().setKey(PolicyKey.DISK_COPIES.toString()).setValue(diskCopies);
    change
        .addSettingsBuilder()
        .setKey(PolicyKey.WAKE.toString())
        .setValue("" + requireNonNullElse(wake, office == Scenario.Routine.COMPANY));
    var settings =
        checked(() -> OfficePolicy.checked(change.build())).getSettingsList().stream()
            .filter(each -> !each.getValue().isEmpty())
            .toList();
    return new OfficePolicy(Policy.newBuilder().addAllSettings(settings).build());
  }

  private void checkFullSize() {
    require(
        fullSize || (exodus == null && otherJobs == 0),
        "--exodus and --other-jobs need --full-size");
    require(
        fullSize || (leaderKills.isEmpty() && readSpeed.bytes() == 0 && peersPerMachine == 1),
        "--kill-leader, --read-speed and --peers-per-machine need --full-size");
    require(
        leaderKills.stream().allMatch(at -> at >= 0 && at <= 86_400),
        "--kill-leader must be from 0 to 86400");
    require(
        otherJobs >= 0 && otherJobs <= MOST_OTHER_JOBS,
        "--other-jobs must be from 0 to " + MOST_OTHER_JOBS);
    require(exodus == null || office != Scenario.Routine.CALM, "a calm office has no --exodus");
    require(
        !fullSize || policy == Scenario.Policy.DESKFARM,
        "--full-size plays only --policy deskfarm");
    long memory = MEMORY_PER_PEER * peers + data.bytes() / DATA_PER_MEMORY;
    require(
        !fullSize || memory <= Runtime.getRuntime().maxMemory(),
        "--full-size needs about %s of memory for this office; give Java more with JAVA_TOOL_OPTIONS=-Xmx"
            .formatted(Units.bytes(memory)));
  }

  private Hardware hardware() {
    require(cores >= 0.01 && cores <= 256, "--cores must be from 0.01 to 256");
    require(coreSpeed >= 0.01 && coreSpeed <= 100, "--core-speed must be from 0.01 to 100");
    require(networkCpu >= 0 && networkCpu <= 1_000, "--network-cpu must be from 0 to 1000");
    require(diskSpeed.bytes() >= 1_000_000, "--disk-speed must be 1MB at least");
    require(portGigabits >= 0.01 && portGigabits <= 400, "--port-gbit must be from 0.01 to 400");
    require(trunkGigabits >= 0.01 && trunkGigabits <= 1e4, "--trunk-gbit must be 0.01 to 10000");
    require(
        readSpeed.bytes() == 0 || readSpeed.bytes() >= 1_000_000,
        "--read-speed must be 1MB at least");
    require(
        peersPerMachine >= 1 && peersPerMachine <= 100,
        "--peers-per-machine must be from 1 to 100");
    long port = (long) (portGigabits * 1e9);
    long trunk = (long) (trunkGigabits * 1e9);
    var processor = new Processor(cores, coreSpeed, networkCpu);
    return new Hardware(
        peers,
        processor,
        disk.bytes(),
        diskSpeed.bytes(),
        port,
        trunk,
        premises(),
        new Hosting(peersPerMachine, readSpeed.bytes()));
  }

  private Premises premises() {
    boolean company = office == Scenario.Routine.COMPANY;
    int buildings = requireNonNullElse(sites, company ? 3 : 1);
    require(
        buildings >= 1 && buildings <= Math.min(peers, MOST_PLACES),
        "--sites must be from 1 to " + Math.min(peers, MOST_PLACES));
    int most = Math.min(peers / buildings, MOST_PLACES);
    int storeys = requireNonNullElse(floors, Math.min(company ? 16 : 2, most));
    require(storeys >= 1 && storeys <= most, "--floors must be from 1 to " + most);
    require(siteGigabits >= 0.001 && siteGigabits <= 1e4, "--site-gbit must be 0.001 to 10000");
    require(siteMillis >= 0 && siteMillis <= 500, "--site-ms must be from 0 to 500");
    require(
        dark == null
            || (dark == Tier.SITE && buildings > 1)
            || (dark == Tier.FLOOR && buildings * storeys > 1),
        "--dark is floor or site, and there must be several of those");
    return new Premises(
        buildings, storeys, (long) (siteGigabits * 1e9), Math.round(siteMillis), company, dark);
  }
}
