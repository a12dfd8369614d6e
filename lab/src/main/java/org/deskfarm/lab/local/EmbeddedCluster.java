package org.deskfarm.lab.local;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.deskfarm.peer.Peer;

/** A new cluster whose peers all run inside this process, on real disks and sockets. */
public final class EmbeddedCluster implements Closeable {
  private final ClusterFolders layout;
  private final Queue<Peer> peers = new ConcurrentLinkedQueue<>();

  /** Returns when every peer is present and the seats are filled. */
  public EmbeddedCluster(Path emptyFolder, int size) throws IOException, InterruptedException {
    layout = new ClusterFolders(emptyFolder);
    var provisioner = new Provisioner(layout);
    Plan plan = provisioner.establish(new LocalCluster.Shape(size, 2, 1));
    Tuning tuning = Tuning.read(layout.tuning());
    Together.forEach(
        IntStream.range(0, size).boxed().toList(),
        number -> {
          provisioner.equip(number, plan, tuning);
          peers.add(new Peer(layout.disk(number), layout.run(number), Peer.Limits.NONE));
        });
    new Readiness(layout, _ -> {}).awaitEveryone();
  }

  public Path profile() {
    return layout.profile();
  }

  @Override
  public void close() throws IOException {
    for (Peer peer : peers) {
      peer.close();
    }
  }
}
