package org.deskfarm.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.put.PutOptions;
import org.deskfarm.client.sync.SyncOptions;
import org.deskfarm.client.sync.SyncRun;
import org.deskfarm.client.sync.SyncSource;
import org.deskfarm.client.sync.SyncUnit;

/** Syncs in this process, so that a test can act between their steps. */
final class Syncs {
  static final int CHUNK = 100_000;

  private Syncs() {}

  /** It has listed both sides, and sent nothing. */
  static SyncRun listed(
      Cluster client, SyncSource source, String remote, SyncOptions.Missing missing)
      throws IOException, InterruptedException {
    return client.store().sync(source, remote, options(missing, Duration.ZERO));
  }

  static SyncOptions options(SyncOptions.Missing missing, Duration settle) {
    return new SyncOptions(
        PutOptions.forFiles(CHUNK, true),
        missing,
        Set.of(),
        Set.of(),
        false,
        false,
        SyncUnit.DAYS,
        SyncOptions.Part.ALL,
        settle);
  }
}
