package org.deskfarm.engine.stream;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.input.infer.Inference;
import org.deskfarm.engine.input.scan.Readers;
import org.deskfarm.engine.input.scan.RecordInput;
import org.deskfarm.engine.input.scan.RecordReader;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.format.wire.MapTask;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.Split;
import org.deskfarm.format.wire.Workload;

/**
 * Some consecutive records of a source.
 *
 * @param skipped how many records come before them
 * @param start where in the file they begin, roughly; 0 only if they have its first record
 * @param number what its mapper takes for its task's number, whichever task it is packed into
 */
record Portion(Source source, long skipped, long records, long start, long length, long number) {
  /** Above any split's number. It keeps apart the mappers of a split that has several. */
  private static final long SPLIT_NUMBERS = 1_000_000_000;

  static Portion whole(Source source) {
    return new Portion(source, 0, Long.MAX_VALUE, source.start(), source.size(), 0);
  }

  Portion numbered(long newNumber) {
    return new Portion(source, skipped, records, start, length, newNumber);
  }

  String path() {
    return source.path();
  }

  /**
   * What a map reads. Where each mapper gets so many lines, a split is a whole file, and its slice
   * number says which lines. The last slice takes all that are left, however many those are.
   */
  static List<Portion> ofMap(Workload workload, int linesPerMap, TaskContext context)
      throws IOException {
    List<Split> splits = workload.getTask().getMap().getSplitsList();
    Workload.Builder stored = workload.toBuilder();
    MapTask.Builder map = stored.getTaskBuilder().getMapBuilder().clearSplits();
    for (Split split : splits) {
      if (split.getChunksCount() > 0) {
        map.addSplits(linesPerMap > 0 ? split.toBuilder().setSlice(0).setSlices(1).build() : split);
      }
    }
    Iterator<Source> sources = Source.ofSplits(stored.build()).iterator();
    List<Portion> portions = new ArrayList<>();
    for (int place = 0; place < splits.size(); place++) {
      Split split = splits.get(place);
      // A leader of an earlier release sends no numbers.
      long number =
          place < map.getSplitNumbersCount() ? map.getSplitNumbers(place) : map.getIndex();
      Source source =
          split.getChunksCount() > 0
              ? sources.next()
              : Source.ofBytes(split.getPath(), new byte[0]);
      if (linesPerMap == 0) {
        portions.add(whole(source).numbered(number));
      } else {
        long first = (long) split.getSlice() * linesPerMap;
        long end = split.getSlice() + 1 < split.getSlices() ? first + linesPerMap : Long.MAX_VALUE;
        Program program = workload.getTask().getProgram();
        for (Portion portion : cut(source, program, linesPerMap, first, end, context)) {
          portions.add(portion.numbered(number));
          number += SPLIT_NUMBERS;
        }
      }
    }
    return portions;
  }

  static long count(Source source, Program program, long most, TaskContext context)
      throws IOException {
    return cut(source, program, most, 0, most, context).stream().mapToLong(Portion::records).sum();
  }

  /** Cuts a source's records from {@code first} up to {@code end} into portions of {@code each}. */
  static List<Portion> cut(
      Source source, Program program, long each, long first, long end, TaskContext context)
      throws IOException {
    List<Portion> portions = new ArrayList<>();
    try (RecordInput reader =
        Readers.alone(source, program.getRecords(), program.getText(), new Inference())) {
      long offset = source.start();
      for (long at = 0; at < end; ) {
        long start = offset;
        long records = 0;
        for (; records < Math.min(each, end - at) && reader.next(); records++) {
          offset +=
              reader instanceof RecordReader text
                  ? MapperFormat.savedLength(text.text())
                  : reader.recordBytes();
          context.alive();
        }
        if (records == 0) {
          break;
        }
        if (at >= first) {
          portions.add(new Portion(source, at, records, start, offset - start, 0));
        }
        at += records;
      }
    }
    return portions;
  }
}
