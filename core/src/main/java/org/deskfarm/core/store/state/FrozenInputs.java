package org.deskfarm.core.store.state;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.deskfarm.format.wire.InputFact;
import org.deskfarm.format.wire.JobInputFact;
import org.deskfarm.format.wire.StoreFact;

/**
 * The files that each running job reads. A file's objects are pinned once, while any job reads it,
 * so they outlive the file's name.
 *
 * <p>Pinning millions of objects would stop the seat for too long, so it is done in steps as time
 * passes. Until a file is pinned its name keeps it, and nothing is purged before all are pinned.
 */
final class FrozenInputs {
  /** So that one fact fits in a part of a snapshot, even if every file was renamed. */
  private static final int FILES_PER_FACT = 3_000;

  private static final int CHUNKS_PER_STEP = 100_000;

  /** A submit or a commit has much else to do. */
  private static final int FIRST_STEP_CHUNKS = 20_000;

  private static final class Input {
    final FileList files;
    final long footprint;

    /** How many of the files, the first, this job keeps. */
    int pinned;

    /** How many of those, the first, it only holds. The others count it among their readers. */
    int held;

    boolean idle;

    boolean ended;

    Input(FileList files) {
      this.files = files;
      footprint = Footprint.ofJob(files);
    }
  }

  private final ObjectLifecycle holdings;
  private final NavigableMap<Long, Input> byJob = new TreeMap<>();

  FrozenInputs(ObjectLifecycle holdings) {
    this.holdings = holdings;
  }

  FileList of(long job) {
    return requireNonNull(byJob.get(job)).files;
  }

  Stream<Long> unreleased() {
    return byJob.entrySet().stream().filter(each -> !each.getValue().ended).map(Map.Entry::getKey);
  }

  /** Whether a job that has ended has yet to let go of all its files. */
  boolean anyEnded() {
    return byJob.values().stream().anyMatch(input -> input.ended);
  }

  long footprint() {
    return byJob.values().stream().mapToLong(input -> input.footprint).sum();
  }

  void freeze(long job, FileList files) {
    var input = new Input(files);
    byJob.put(job, input);
    advance(job, input, FIRST_STEP_CHUNKS);
  }

  void release(long job) {
    Input input = requireNonNull(byJob.get(job));
    input.ended = true;
    advance(job, input, FIRST_STEP_CHUNKS);
  }

  void setIdle(long job, boolean idle) {
    Input input = requireNonNull(byJob.get(job));
    input.idle = idle;
    advance(job, input, CHUNKS_PER_STEP);
  }

  /** The newest job goes first, since it often pins what an ended one is about to unpin. */
  void step() {
    long budget = CHUNKS_PER_STEP;
    for (long job : List.copyOf(byJob.descendingKeySet())) {
      budget = advance(job, requireNonNull(byJob.get(job)), budget);
    }
  }

  /** To be called before any file loses its holds. */
  void finishPinning() {
    byJob.forEach(
        (job, input) -> {
          if (!input.ended) {
            advance(job, input, Long.MAX_VALUE);
          }
        });
  }

  /** Pins or unpins whole files until the budget of chunks is spent, and returns what is left. */
  private long advance(long job, Input input, long chunks) {
    long budget = chunks;
    while (budget > 0 && input.pinned != (input.ended ? 0 : input.files.count())) {
      Inode file = input.files.node(input.ended ? --input.pinned : input.pinned++);
      if (input.held > input.pinned) {
        input.held--;
        budget -= forEachObject(file, holdings::release);
      } else {
        budget -= input.ended ? leave(file) : read(file);
      }
    }
    while (budget > 0 && !input.ended && input.held != (input.idle ? input.pinned : 0)) {
      if (input.idle) {
        Inode file = input.files.node(input.held++);
        budget -= forEachObject(file, holdings::hold) + leave(file);
      } else {
        Inode file = input.files.node(--input.held);
        budget -= read(file) + forEachObject(file, holdings::release);
      }
    }
    if (input.ended && input.pinned == 0) {
      byJob.remove(job);
    }
    return budget;
  }

  /** These three return how many chunks they touched. */
  private int read(Inode file) {
    return file.readers++ == 0 ? forEachObject(file, holdings::pin) : 0;
  }

  private int leave(Inode file) {
    return --file.readers == 0 ? forEachObject(file, holdings::unpin) : 0;
  }

  private static int forEachObject(Inode file, LongConsumer action) {
    file.packed().forEachObject(action);
    return file.packed().chunkCount();
  }

  /** Follows the tree and the trash, and names their files by number. */
  void save(Snapshot.Writer out) {
    byJob.forEach(
        (job, input) -> {
          FileList files = input.files;
          for (int file = 0; file < files.count(); file++) {
            if (!out.has(files.node(file))) {
              files.node(file).saveNameless(files.name(file), out);
            }
          }
          var head = JobInputFact.newBuilder().setJob(job).setPinned(input.pinned);
          out.add(
              StoreFact.newBuilder()
                  .setJobInput(head.setIdle(input.idle).setHeld(input.held).setEnded(input.ended)));
          for (int run = 0; run < files.runs(); run++) {
            for (int from = files.start(run); from < files.start(run + 1); from += FILES_PER_FACT) {
              int to = Math.min(files.start(run + 1), from + FILES_PER_FACT);
              InputFact.Builder fact = fact(files, from, to, out).setFolder(files.folder(run));
              out.add(StoreFact.newBuilder().setInput(fact));
            }
          }
        });
  }

  void load(Snapshot.Reader in) {
    while (in.at(StoreFact.KindCase.NAMELESS) || in.at(StoreFact.KindCase.JOB_INPUT)) {
      while (in.at(StoreFact.KindCase.NAMELESS)) {
        Inode.load(in.next().getNameless(), in);
      }
      JobInputFact head = in.next().getJobInput();
      var files = new FileList.Builder();
      while (in.at(StoreFact.KindCase.INPUT)) {
        InputFact fact = in.next().getInput();
        int number = 0;
        for (int i = 0; i < fact.getFilesCount(); i++) {
          number += fact.getFiles(i);
          files.add(fact.getFolder(), fact.getNamesOrDefault(i, in.name(number)), in.file(number));
        }
      }
      var input = new Input(files.build());
      input.ended = head.getEnded();
      input.idle = head.getIdle();
      input.held = head.getHeld();
      input.pinned = input.held;
      while (input.pinned < head.getPinned()) {
        input.files.node(input.pinned++).readers++;
      }
      byJob.put(head.getJob(), input);
    }
  }

  private static InputFact.Builder fact(FileList files, int from, int to, Snapshot.Writer out) {
    var fact = InputFact.newBuilder();
    int last = 0;
    for (int file = from; file < to; file++) {
      int number = files.node(file).numberInSnapshot;
      fact.addFiles(number - last);
      last = number;
      if (!files.name(file).equals(out.name(number))) {
        fact.putNames(file - from, files.name(file));
      }
    }
    return fact;
  }
}
