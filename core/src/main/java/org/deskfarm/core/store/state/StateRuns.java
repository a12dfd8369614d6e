package org.deskfarm.core.store.state;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.wire.KeptBase;
import org.deskfarm.format.wire.KeptFile;
import org.deskfarm.format.wire.KeptState;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Winner;

/** Which runs a kept state has, and what is left of it without some files or some PC's work. */
public final class StateRuns {
  private StateRuns() {}

  public static Stream<ObjectRef> objects(KeptBase base) {
    return base.getRangesList().stream()
        .flatMap(range -> range.getRunsList().stream())
        .map(MapOutput::getObject);
  }

  static Stream<ObjectRef> objects(List<Winner> maps) {
    return maps.stream()
        .flatMap(map -> map.getOutput().getRunsList().stream())
        .map(MapOutput::getObject);
  }

  static Stream<ObjectRef> objects(KeptState state) {
    return Stream.concat(objects(state.getBase()), objects(state.getMapsList()));
  }

  /** Each file's first split, and then the number of splits. */
  public static int[] fileStarts(KeptState state) {
    int[] starts = new int[state.getFilesCount() + 1];
    for (int file = 0; file < state.getFilesCount(); file++) {
      starts[file + 1] = starts[file] + state.getFiles(file).getSplits();
    }
    return starts;
  }

  /** The files without which the state would have fewer runs. */
  static Stream<KeptFile> filesWithRuns(KeptState state) {
    int[] starts = fileStarts(state);
    var mapped = new BitSet();
    state.getMapsList().forEach(map -> map.getTask().getSplitsList().forEach(mapped::set));
    return IntStream.range(0, state.getFilesCount())
        .filter(
            file ->
                state.getFiles(file).getInBase()
                    || !mapped.get(starts[file], starts[file + 1]).isEmpty())
        .mapToObj(state::getFiles);
  }

  public static boolean isEmpty(KeptState state) {
    return !state.hasBase() && state.getMapsCount() == 0;
  }

  /** Drops every run that holds a record of these files, which are given by their places. */
  public static KeptState withoutFiles(KeptState state, IntPredicate gone) {
    int[] starts = fileStarts(state);
    var splits = new BitSet();
    boolean baseGone = false;
    for (int file = 0; file < state.getFilesCount(); file++) {
      if (gone.test(file)) {
        splits.set(starts[file], starts[file + 1]);
        baseGone |= state.getFiles(file).getInBase();
      }
    }
    return without(
        state, baseGone, map -> map.getTask().getSplitsList().stream().anyMatch(splits::get));
  }

  static KeptState withoutWorkOf(KeptState state, String peer) {
    return without(
        state, state.getBase().getPeersList().contains(peer), map -> map.getPeer().equals(peer));
  }

  private static KeptState without(KeptState state, boolean base, Predicate<Winner> dropped) {
    KeptState.Builder rest = state.toBuilder().clearMaps();
    state.getMapsList().stream().filter(dropped.negate()).forEach(rest::addMaps);
    if (base) {
      rest.clearBase().getFilesBuilderList().forEach(KeptFile.Builder::clearInBase);
    }
    return rest.build();
  }
}
