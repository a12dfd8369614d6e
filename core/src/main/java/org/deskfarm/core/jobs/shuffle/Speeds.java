package org.deskfarm.core.jobs.shuffle;

import java.util.HashMap;
import java.util.Map;
import org.deskfarm.core.jobs.cluster.WorkerState;

/** How fast each peer has computed a job's maps, beside the others. */
final class Speeds {
  /** A worker's first maps are slow while its code is compiled. */
  private static final int LEAST_MAPS = 4;

  /** Single maps vary by a factor of two with what else their PC is doing. */
private static final int MAPS_REMEMBERED = 32;

/** Only whole steps of this factor count, or chance would give some PCs a wave of their own. */
private static final double STEP = 1.3;

  private static final int MOST_STEPS = 6;

  /** Of the maps so far, the later count most. */
  private static final class Pace {
    int maps;
    double logMillisPerByte;

    void add(double sample, double memory) {
      logMillisPerByte += (sample - logMillisPerByte) / Math.min(++maps, memory);
    }
  }

  private final Map<WorkerState, Pace> paces = new HashMap<>();
  private final Pace usual = new Pace();

  void mapped(WorkerState worker, long bytes, long millis) {
    if (bytes > 0 && millis > 0) {
      double sample = StrictMath.log((double) millis / bytes);
      paces.computeIfAbsent(worker, _ -> new Pace()).add(sample, MAPS_REMEMBERED);
      usual.add(sample, MAPS_REMEMBERED * paces.size());
    }
  }

  void left(WorkerState worker) {
    paces.remove(worker);
  }

  /** 1 is usual, or not known. */
  double of(WorkerState worker) {
    Pace own = paces.get(worker);
    if (own == null || own.maps < LEAST_MAPS) {
      return 1;
    }
    long steps = (long) ((usual.logMillisPerByte - own.logMillisPerByte) / StrictMath.log(STEP));
    return StrictMath.pow(STEP, Math.clamp(steps, -MOST_STEPS, MOST_STEPS));
  }
}
