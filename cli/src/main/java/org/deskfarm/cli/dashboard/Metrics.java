package org.deskfarm.cli.dashboard;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.summingDouble;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.deskfarm.cli.office.StatusText;
import org.deskfarm.cli.text.Escapes;
import org.deskfarm.core.jobs.state.JobStates;
import org.deskfarm.format.topology.Tier;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.PeerStatus;
import org.deskfarm.format.wire.Presence;

/** The cluster in Prometheus's text format. No series is per peer, so a large office adds none. */
final class Metrics {
  static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  private final MetricSnapshots.Builder all = MetricSnapshots.builder();

  private Metrics(boolean quorum, Map<String, Instant> expiries) {
    gauge("metrics_timestamp_seconds", "When these were taken.", Instant.now().getEpochSecond());
    sum(
        "certificate_expiry_timestamp_seconds",
        "When the first certificate of each kind ends.",
        expiries.entrySet(),
        kind -> Labels.of("of", kind.getKey()),
        kind -> (double) kind.getValue().getEpochSecond());
    gauge("quorum", "1 if a leader answers.", quorum ? 1 : 0);
  }

  static byte[] withoutLeader(Map<String, Instant> expiries) throws IOException {
    return new Metrics(false, expiries).text();
  }

  static byte[] of(ClusterStatus status, CensusTotals census, Map<String, Instant> ownExpiries)
      throws IOException {
    Map<String, Instant> expiries = new HashMap<>(ownExpiries);
    if (status.getPeerExpiryMillis() != 0) {
      expiries.put("peer", Instant.ofEpochMilli(status.getPeerExpiryMillis()));
    }
    var metrics = new Metrics(true, expiries);
    metrics.addPeers(status.getPeersList());
    metrics.gauge("seats", "Seats of the coordinator.", status.getSeatsCount());
    metrics.gauge(
        "quarantined_peers",
        "PCs that computed wrongly and await an administrator.",
        status.getQuarantinedCount());
    metrics.addStore(status, census);
    metrics.gauge("seats_working", "Seats that keep up with the leader.", status.getWorkingSeats());
    metrics.addJobs(status.getJobsList());
    metrics.sum(
        "deadline_job_end_timestamp_seconds",
        "When a job with a deadline last ended so, or 0.",
        Map.of(
                "committed",
                status.getDeadlineCommitMillis(),
                "failed",
                status.getDeadlineFailureMillis())
            .entrySet(),
        end -> Labels.of("state", end.getKey()),
        end -> end.getValue() / 1e3);
    return metrics.text();
  }

  private void addPeers(List<PeerStatus> peers) {
    Function<PeerStatus, Labels> floor =
        peer -> Labels.of("floor", label(Tier.FLOOR.of(peer.getInfo())));
    sum("peers", "PCs.", peers, p -> floor.apply(p).add("state", StatusText.state(p)), _ -> 1);
    var present = peers.stream().filter(peer -> peer.getPresence() == Presence.PRESENT).toList();
    sum("slots", "Task slots of present PCs.", present, floor, p -> p.getInfo().getSlots());
    sum("running_attempts", "Attempts under way.", present, floor, PeerStatus::getRunningAttempts);
    sum("disk_used_bytes", "On present PCs.", present, floor, p -> p.getDisk().getUsedBytes());
    sum("disk_free_bytes", "On present PCs.", present, floor, p -> p.getDisk().getFreeBytes());
  }

  private void addStore(ClusterStatus status, CensusTotals census) {
    gauge("objects", "Objects in the catalogue.", status.getObjects());
    gauge("unprotected_chunks", "Those that lack copies or parity.", census.unprotected().get());
    gauge("repair_backlog", "Objects that wait for repair or parity.", status.getRepairBacklog());
    all.metricSnapshot(
        CounterSnapshot.builder()
            .name("deskfarm_repair_bytes")
            .help("Copied or rebuilt to make up for an absence or a loss.")
            .dataPoint(
                CounterDataPointSnapshot.builder().value((double) status.getRepairBytes()).build())
            .build());
    sum(
        "chunks",
        "Chunks of stored files, by how close they are to being unreadable.",
        census.chunks().entrySet(),
        stratum -> Labels.of("margin", word(stratum.getKey())),
        stratum -> stratum.getValue().doubleValue());
  }

  private void addJobs(List<JobStatus> jobs) {
    sum("jobs", "Remembered jobs.", jobs, job -> Labels.of("state", JobStates.word(job)), _ -> 1);
    var running = jobs.stream().filter(job -> job.getState() == JobState.RUNNING).toList();
    Function<JobStatus, Labels> named =
        job -> Labels.of("id", Long.toString(job.getJob()), "name", label(job.getName()));
    var started = running.stream().filter(job -> !job.getWaiting()).toList();
    sum("job_progress_ratio", "Of a running job.", started, named, JobStatus::getProgress);
    sum(
        "job_stalled",
        "1 if it lacks input, room, slots or headway.",
        running,
        named,
        job -> job.hasStall() ? 1 : 0);
    sum("job_seconds", "Since its submit.", running, named, job -> job.getElapsedMillis() / 1e3);
    var forecast = running.stream().filter(JobStatus::hasMillisLeft).toList();
    sum("job_seconds_left", "The forecast.", forecast, named, job -> job.getMillisLeft() / 1e3);
    sum(
        "job_late",
        "1 if it is set to miss its deadline.",
        running,
        named,
        job -> job.getLate() ? 1 : 0);
    sum(
        "job_waiting_seconds",
        "Time that a running job has lost to other jobs.",
        running,
        named,
        job -> job.getFigures().getQueuedMillis() / 1e3);
    sum(
        "job_stalled_chunks",
        "Input that a running job can't reach.",
        running,
        named,
        job -> job.getStall().getChunks());
  }

  private void gauge(String name, String help, long value) {
    sum(name, help, List.of(value), _ -> Labels.EMPTY, Long::doubleValue);
  }

  /** A gauge with one series for each set of labels, which adds up the items that have them. */
  private <T> void sum(
      String name,
      String help,
      Collection<T> items,
      Function<T, Labels> labels,
      ToDoubleFunction<T> value) {
    var gauge = GaugeSnapshot.builder().name("deskfarm_" + name).help(help);
    items.stream()
        .collect(groupingBy(labels, summingDouble(value)))
        .forEach(
            (series, total) ->
                gauge.dataPoint(
                    GaugeDataPointSnapshot.builder().labels(series).value(total).build()));
    all.metricSnapshot(gauge.build());
  }

  private byte[] text() throws IOException {
    var text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(text, all.build());
    return text.toByteArray();
  }

  /** The format escapes line feeds, but no other control character. */
  private static String label(String text) {
    return Stream.of(text.split("\n", -1)).map(Escapes::line).collect(joining("\n"));
  }

  private static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
