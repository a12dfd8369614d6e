package org.deskfarm.engine.shuffle;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;

/**
 * Holds a map's records, and writes a sorted run for each band whenever they fill its memory, and
 * at its end. The runs are objects in the scratch folder, numbered from the attempt's id.
 */
final class Runs implements MapResult {
  /** For a map that kept nothing, and so has nothing to measure. */
  private static final int GUESSED_FIELD_BYTES = 4;

  /**
   * So many leave each small enough to be sorted in the cache. More would only slow the dealing.
   */
  private static final int BUCKETS_PER_SPLIT = 64;

  /** Numbers are sorted packed, so more of them fit, and finding slices must repay itself. */
  private static final int NUMBER_SLICES_PER_SPLIT = 8;

  private final RecordLayout layout;
  private final Task task;
  private final Path scratch;
  private final MapMemory memory;

  /** Whether the records come in order, and are all of one section. */
  private final boolean inOrder;

  private final SerialFields serials;
  private final TaskContext context;
  private final List<Band> bands;
  private final Router router;
  private final Slices slices;
  private final Buckets buckets;
  private final List<MapOutput> written = new ArrayList<>();

  /** For each band, the sum of the constants that were added to its runs' digests. */
  private long salts;

  Runs(
      RecordLayout layout,
      Workload workload,
      MapMemory memory,
      SerialFields serials,
      boolean inOrder,
      TaskContext context) {
    this.serials = serials;
    this.layout = layout;
    this.memory = memory;
    this.inOrder = inOrder;
    this.context = context;
    task = workload.getTask();
    scratch = Path.of(workload.getScratch());
    bands = task.getMap().getBandsList();
    router = new Router(layout, task.getReducers(), task.getMap().getBoundariesList(), bands);
    // A map with no input may emit any amount.
    int splits =
        task.getMap().getSplitsCount() == 0 ? Buckets.MOST_BUCKETS : task.getMap().getSplitsCount();
    int most = Math.min(BUCKETS_PER_SPLIT * splits, Buckets.most(layout, memory));
    int wanted = layout.hasText() ? most : Math.min(most, NUMBER_SLICES_PER_SPLIT * splits);
    slices = new Slices(router.sections(), inOrder ? 1 : wanted);
    buckets = new Buckets(layout, slices.count(), most, memory);
  }

  @Override
  public Router router() {
    return router;
  }

  @Override
  public long batchBytes() {
    return memory.batchBytes(buckets.count());
  }

  @Override
  public void add(Rows rows, long[] sections, SectionSums sums) throws IOException {
    if (memory.combines()) {
      slices.expect(rows.bytes());
    }
    int fair = (int) Math.max(1, 2 * batchBytes() * rows.size / rows.bytes());
    if (rows.size <= fair) {
      deal(rows, sections);
    } else {
      // What a combiner hands on is far larger than the cache.
      var some = new Rows(layout);
      for (int from = 0; from < rows.size; from += fair) {
        some.borrow(rows, from, Math.min(fair, rows.size - from));
        deal(some, Arrays.copyOfRange(sections, from, from + some.size));
      }
    }
    if (buckets.bytes() >= memory.heldBytes()) {
      writeRuns(sums, RowHash.finish(RowHash.SEED - written.size() - 1));
    }
  }

  @Override
  public void finish(long records, SectionSums sums, TaskOutput.Builder output) throws IOException {
    // A band's constants add up to the same, however many runs it has.
    writeRuns(sums, RowHash.finish(RowHash.SEED + task.getMap().getIndex()) - salts);
    long kept = records - sums.dropped();
    double bytes = written.stream().mapToLong(run -> run.getObject().getSize()).sum();
    double perRecord = kept == 0 ? layout.fields() * GUESSED_FIELD_BYTES : bytes / kept;
    output.addAllRuns(written).setEmittedBytes(Math.round(bytes + perRecord * sums.dropped()));
  }

  private void deal(Rows rows, long[] sections) {
    slices.refine(rows, sections);
    buckets.add(rows, sections);
  }

  /** The salt keeps an empty run's digest from being zero, so that leaving it out shows. */
  private void writeRuns(SectionSums sums, long salt) throws IOException {
    long sortBytes = inOrder ? memory.batchBytes() : memory.sortBytes();
    var sorter = new SectionSorter(layout, router, slices, buckets, sortBytes, inOrder, context);
    List<SerialEncoder> encoders = serials.takeEncoders();
    int section = 0;
    for (Band band : bands) {
      long id = nextId();
      long digest = salt;
      try (var run =
          new RunFile(
              layout, id, task.getKey().toByteArray(), scratch.resolve(ObjectIds.name(id)))) {
        run.pieces.use(encoders);
        for (int end = section + band.getRanges(); section < end; section++) {
          sorter.write(section, sums.asFolded(section), run);
          digest += sums.asEmitted(section);
        }
        written.add(run.finish().setBand(band.getNumber()).setDigest(digest).build());
      }
    }
    salts += salt;
    sums.clear();
  }

  private long nextId() {
    if (written.size() == ObjectIds.PER_ATTEMPT) {
      throw new TaskException(
          Blame.PROGRAM,
          "A map's output filled its memory %d times. Use more maps, or raise --memory."
              .formatted(written.size() / bands.size()));
    }
    return task.getAttempt() + written.size();
  }
}
