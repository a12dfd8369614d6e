package org.deskfarm.lab.local;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.deskfarm.peer.Peer;

/**
 * A new cluster whose peers run inside this process, unless told otherwise, on real disks and
 * sockets.
 */
public final class EmbeddedCluster implements Closeable {
  /** Starts a peer, given its folder and one for its caches. Number 0 founds the cluster. */
  public interface PeerStarter {
    Closeable start(int number, Path folder, Path caches) throws IOException, InterruptedException;
  }

  public static final PeerStarter IN_THIS_PROCESS =
      (_, folder, caches) -> new Peer(folder, caches, Peer.Limits.NONE);

  private final ClusterFolders layout;
  private final Queue<Closeable> peers = new ConcurrentLinkedQueue<>();

  /** Returns when every peer is present and the seats are filled. */
  public EmbeddedCluster(Path emptyFolder, int size) throws IOException, InterruptedException {
    this(emptyFolder, size, IN_THIS_PROCESS);
  }

  public EmbeddedCluster(Path emptyFolder, int size, PeerStarter starter)
      throws IOException, InterruptedException {
    layout = new ClusterFolders(emptyFolder);
    var provisioner = new Provisioner(layout);
    Plan plan = provisioner.establish(new LocalCluster.Shape(size, 2, 1));
    Tuning tuning = Tuning.read(layout.tuning());
    Together.forEach(
        IntStream.range(0, size).boxed().toList(),
        number -> {
          provisioner.equip(number, plan, tuning);
          peers.add(starter.start(number, layout.disk(number), layout.run(number)));
        });
    new Readiness(layout, _ -> {}).awaitEveryone();
  }

  public Path profile() {
    return layout.profile();
  }

  @Override
  public void close() throws IOException {
    for (Closeable peer : peers) {
      peer.close();
    }
  }
}
