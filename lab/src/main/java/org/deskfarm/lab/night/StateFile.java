package org.deskfarm.lab.night;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.format.wire.KeptState;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.SnapshotHead;
import org.deskfarm.format.wire.StoreFact;
import org.deskfarm.format.wire.StorePart;
import org.jspecify.annotations.Nullable;

/**
 * Carries a kept state from one played night to another, through the catalogue's snapshot. Playing
 * the day between them, in which its runs get their other copies and parity, would take hours.
 */
final class StateFile {
  static final String PATH = "/state";

  private StateFile() {}

  /** In the order in which a state's file lists them. */
  static List<ObjectRef.Builder> runs(KeptState.Builder state) {
    Stream<MapOutput.Builder> base =
        state.hasBase()
            ? state.getBaseBuilder().getRangesBuilderList().stream()
                .flatMap(range -> range.getRunsBuilderList().stream())
            : Stream.empty();
    Stream<MapOutput.Builder> maps =
        state.getMapsBuilderList().stream()
            .flatMap(map -> map.getOutputBuilder().getRunsBuilderList().stream());
    return Stream.concat(base, maps).map(MapOutput.Builder::getObjectBuilder).toList();
  }

  /** Null if the job left none. */
  static @Nullable KeptState read(List<ByteString> snapshot) {
    try {
      for (int part = 1; part <= storeParts(snapshot); part++) {
        for (StoreFact fact : StorePart.parseFrom(snapshot.get(part)).getFactsList()) {
          if (fact.getNode().hasKeptState()) {
            return KeptState.parseFrom(fact.getNode().getKeptState());
          }
        }
      }
      return null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Makes a state of the file at {@link #PATH}, whose chunks are the state's runs. */
  static List<ByteString> write(List<ByteString> snapshot, KeptState state) {
    List<ByteString> changed = new ArrayList<>(snapshot);
    try {
      for (int part = 1; part <= storeParts(snapshot); part++) {
        StorePart.Builder facts = StorePart.parseFrom(snapshot.get(part)).toBuilder();
        for (int fact = 0; fact < facts.getFactsCount(); fact++) {
          if (PATH.equals("/" + facts.getFacts(fact).getNode().getName())) {
            facts.getFactsBuilder(fact).getNodeBuilder().setKeptState(state.toByteString());
            changed.set(part, facts.build().toByteString());
          }
        }
      }
      return changed;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static int storeParts(List<ByteString> snapshot) throws IOException {
    return SnapshotHead.parseFrom(snapshot.getFirst()).getStoreParts();
  }
}
