package org.deskfarm.lab.office;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.ObjectRef;

/**
 * The state of an incremental nightly job, as files that the product's store protects: a base, and
 * each recent day's runs. It is folded when the product would fold it, if a day is one put.
 */
final class KeptFiles {
  private static final int RECENT_DAYS = 10;
  private static final int FOLDED_DAYS = 16;

  /**
   * What one night need not map.
   *
   * @param claims how many chunks of claims the runs stand for, the oldest
   * @param reduceCost over that of a full run's reduces
   */
  record Reuse(List<ObjectRef> runs, int claims, double inputBytes, double reduceCost) {
    static final Reuse NONE = new Reuse(List.of(), 0, 0, 1);
  }

  private record Part(String path, List<ObjectRef> runs, double inputBytes) {}

  private final ProductStore store;

  /** The base, and then the days. */
  private final List<Part> parts = new ArrayList<>();

  private int claims;
  private int files;

  KeptFiles(ProductStore store) {
    this.store = store;
  }

  /** A run that is out of reach makes it a full run, as only the base's would in the product. */
  Reuse tonight() {
    List<ObjectRef> runs = parts.stream().flatMap(part -> part.runs.stream()).toList();
    if (parts.isEmpty() || store.readable(runs) < 1) {
      return new Reuse(List.of(), 0, 0, Prices.FOLD + Prices.FOLDED_REDUCE);
    }
    double all = bytes(parts);
    double base = parts.getFirst().inputBytes / all;
    double folding = folds() ? Prices.FOLD * Prices.FOLDED_BYTES : 0;
    return new Reuse(runs, claims, all, (Prices.FOLDED_REDUCE + folding) * base + 1 - base);
  }

  /** With no room for it, the job keeps nothing. */
  void committed(Reuse reused, List<ObjectRef> input) {
    double mapped =
        Scenario.COMPRESSION
            * input.stream().skip(reused.claims).mapToLong(ObjectRef::getSize).sum();
    try {
      if (reused.runs.isEmpty()) {
        replaceByBase(parts.size(), mapped);
      } else {
        if (folds()) {
          replaceByBase(1 + FOLDED_DAYS, bytes(parts.subList(0, 1 + FOLDED_DAYS)));
        }
        parts.add(write(mapped, 1));
      }
      claims = input.size();
    } catch (Refused full) {
      drop(parts.size());
    }
  }

  private boolean folds() {
    return parts.size() >= FOLDED_DAYS + RECENT_DAYS;
  }

  private void replaceByBase(int count, double inputBytes) {
    Part base = write(inputBytes, Prices.FOLDED_BYTES);
    drop(count);
    parts.addFirst(base);
  }

  private void drop(int count) {
    parts.subList(0, count).forEach(part -> store.purge(part.path));
    parts.subList(0, count).clear();
  }

  private Part write(double inputBytes, double share) {
    String path = "/state/" + files++;
    return new Part(
        path, store.keep(path, (long) (inputBytes * JobPlan.SHUFFLE * share)), inputBytes);
  }

  private static double bytes(List<Part> some) {
    return some.stream().mapToDouble(Part::inputBytes).sum();
  }
}
