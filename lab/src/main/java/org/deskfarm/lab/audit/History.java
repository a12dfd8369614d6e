package org.deskfarm.lab.audit;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/** The record of a run, to which any thread may add, and what it shows to have gone wrong. */
final class History {
  private static final int COPIES = 3;

  /** From a fault until that peer was seen to be present, and its lost copies made up for. */
  record Outage(int peer, String fault, long start, long end) {
    @Override
    public String toString() {
      return String.format(
          Locale.ROOT, "%10.4f to %10.4f  peer %d: %s", start / 1e9, end / 1e9, peer, fault);
    }
  }

  /** A job reported that it had run finished maps again. */
  record Rerun(int job, long maps, long start, long end) {}

  final Queue<Operation> operations = new ConcurrentLinkedQueue<>();
  final Queue<Outage> outages = new ConcurrentLinkedQueue<>();
  final Queue<Rerun> reruns = new ConcurrentLinkedQueue<>();

  /** What went wrong outside any one operation. */
  final Queue<String> complaints = new ConcurrentLinkedQueue<>();

  private final long origin = System.nanoTime();

  long now() {
    return System.nanoTime() - origin;
  }

  Map<Integer, List<Operation>> byShelf() {
    return operations.stream().collect(groupingBy(Operation::shelf, TreeMap::new, toList()));
  }

  /** Whether a rerun was called for can be told only if the record has every outage. */
  List<String> violations(boolean outagesKnown) {
    List<String> violations = new ArrayList<>(complaints);
    operations.stream()
        .filter(operation -> operation.answer().kind() == Answer.Kind.WRONG)
        .forEach(operation -> violations.add(operation.toString().strip()));
    byShelf()
        .forEach(
            (shelf, calls) ->
                Linearizer.objection(calls)
                    .ifPresent(objection -> violations.add("shelf " + shelf + " " + objection)));
    for (Rerun rerun : reruns) {
      long peers =
          outages.stream()
              .filter(outage -> outage.start <= rerun.end && rerun.start <= outage.end)
              .map(Outage::peer)
              .distinct()
              .count();
      if (outagesKnown && peers < COPIES) {
        violations.add(
            "promise 4: job %d ran %d finished maps again, though only %d peers were out"
                .formatted(rerun.job, rerun.maps, peers));
      }
    }
    return violations;
  }

  void write(Path file) throws IOException {
    Stream<Map.Entry<Long, String>> lines =
        Stream.concat(
            operations.stream().map(each -> Map.entry(each.start(), each.toString())),
            outages.stream().map(each -> Map.entry(each.start, each.toString())));
    Files.write(file, lines.sorted(Map.Entry.comparingByKey()).map(Map.Entry::getValue).toList());
  }
}
