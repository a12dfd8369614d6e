package org.deskfarm.cli.office;

import java.io.IOException;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.client.Access;
import org.deskfarm.client.Cluster;
import org.deskfarm.net.Authority;

/** What the commands that admit and remove people and PCs share. */
abstract class AccessCommand extends Subcommand {
  /** An administrator's errand. */
  interface Errand {
    void run(Access access) throws IOException, InterruptedException;
  }

  final void withAccess(Errand errand) throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      errand.run(access(cluster));
    }
  }

  final Access access(Cluster cluster) throws IOException {
    return cluster.access(profile().resolveSibling(Authority.FILE));
  }
}
