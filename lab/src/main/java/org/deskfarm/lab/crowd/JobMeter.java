package org.deskfarm.lab.crowd;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.ToDoubleBiFunction;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.Contact;

/** Samples the seats' deciding threads and the stand-ins' progress through one job. */
final class JobMeter {
  static final String HEADING =
      "                 seconds:            maps   leader's thread in the maps:   in reduces: "
          + " process:  longest ms\n"
          + "                 job  first   maps  a second  ms a map  running  waiting    running   "
          + " ms a map  with no map";

  static final long SAMPLE_MILLIS = 20;

  private record Sample(
      long nanos,
      long maps,
      Map<String, SeatHosts.ThreadTime> threads,
      Map<String, Double> processSeconds) {}

  private final Bed bed;
  private final Map<String, Supplier<SeatHosts.ThreadTime>> threads = new HashMap<>();
  private final List<Sample> samples = new ArrayList<>();

  /** By the first sample in which each led. */
  private final NavigableMap<Integer, String> leaders = new TreeMap<>();

  JobMeter(Bed bed) throws IOException {
    this.bed = bed;
    for (Contact host : bed.hosts.contacts) {
      threads.put(host.getName(), bed.hosts.decidingThread(host.getName()));
    }
  }

  void sample() {
    Map<String, SeatHosts.ThreadTime> times = new HashMap<>();
    Map<String, Double> seconds = new HashMap<>();
    threads.forEach(
        (host, thread) -> {
          times.put(host, thread.get());
          seconds.put(host, bed.hosts.cpuSeconds(host));
        });
    samples.add(new Sample(System.nanoTime(), bed.crowd.tallies.get(Tallies.MAPS), times, seconds));
  }

  /** The number of the latest sample. */
  int latest() {
    return samples.size() - 1;
  }

  void ledFrom(int sample, String host) {
    leaders.put(sample, host);
  }

  /** The maps' phase runs from the submit until so many have been stored. */
  String row(String name, long maps) {
    int first = firstWith(1);
    int last = firstWith(Math.min(maps, samples.getLast().maps));
    double mapping = seconds(0, last);
    double running =
        spent(
            0,
            last,
            (sample, host) -> requireNonNull(sample.threads.get(host)).runningNanos() / 1e9);
    return "%-14s %5.1f %6.1f %6.1f %9.0f %9.3f %7.0f%% %7.0f%% %9.0f%% %11.3f %12.0f"
        .formatted(
            name,
            seconds(0, latest()),
            seconds(0, first),
            mapping,
            maps / mapping,
            1e3 * running / maps,
            100 * running / mapping,
            100
                * spent(
                    0,
                    last,
                    (sample, host) -> requireNonNull(sample.threads.get(host)).waitingNanos() / 1e9)
                / mapping,
            100
                * spent(
                    last,
                    latest(),
                    (sample, host) -> requireNonNull(sample.threads.get(host)).runningNanos() / 1e9)
                / seconds(last, latest()),
            1e3
                * spent(0, last, (sample, host) -> requireNonNull(sample.processSeconds.get(host)))
                / maps,
            1e3 * longestLull(first, last));
  }

  private int firstWith(long maps) {
    return IntStream.range(0, samples.size())
        .filter(at -> samples.get(at).maps >= maps)
        .findFirst()
        .orElseThrow();
  }

  private double seconds(int from, int to) {
    return (samples.get(to).nanos - samples.get(from).nanos) / 1e9;
  }

  private double spent(int from, int to, ToDoubleBiFunction<Sample, String> total) {
    double spent = 0;
    for (int at = from; at < to; at++) {
      String leader = requireNonNull(leaders.floorEntry(at)).getValue();
      spent +=
          Math.max(
              0,
              total.applyAsDouble(samples.get(at + 1), leader)
                  - total.applyAsDouble(samples.get(at), leader));
    }
    return spent;
  }

  private double longestLull(int from, int to) {
    double longest = 0;
    int since = from;
    for (int at = from + 1; at <= to; at++) {
      longest = Math.max(longest, seconds(since, at));
      since = samples.get(at).maps > samples.get(since).maps ? at : since;
    }
    return longest;
  }
}
