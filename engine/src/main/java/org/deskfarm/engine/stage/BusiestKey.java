package org.deskfarm.engine.stage;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.deskfarm.format.wire.SqlProgram;
import org.deskfarm.query.Fragments;
import org.deskfarm.sql.run.FragmentRunner;

/** Names the key that keeps a bucket from fitting in memory. */
final class BusiestKey {
  private BusiestKey() {}

  /** The commonest of the map fragment that sent most rows. Empty if rows weren't sent by key. */
  static String among(
      SqlProgram program, FragmentRunner runner, ExchangeReader exchange, int bucket)
      throws IOException {
    NavigableMap<Long, String> byRows = new TreeMap<>(Map.of(0L, ""));
    for (int map = 0; map < program.getMapsCount(); map++) {
      if (program.getMaps(map).getKeysCount() > 0) {
        runner.run(
            Fragments.busiestKey(program.getMaps(map)),
            false,
            List.of(exchange.open(map, bucket, bucket + 1)),
            found ->
                byRows.put(found.columns().getFirst().low[0], found.columns().getLast().text(0)));
      }
    }
    return byRows.lastEntry().getValue();
  }
}
