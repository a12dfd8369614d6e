package org.deskfarm.lab.local;

import java.nio.file.Path;

/** Where a local cluster keeps things. */
record ClusterFolders(Path root) {
  Path plan() {
    return root.resolve("cluster.properties");
  }

  Path tuning() {
    return root.resolve("tuning.properties");
  }

  Path lock() {
    return root.resolve("lock");
  }

  Path authority() {
    return root.resolve("authority.pem");
  }

  Path profile() {
    return root.resolve("profile");
  }

  /** All of a peer's state. */
  Path disk(int peer) {
    return root.resolve("peers").resolve(Integer.toString(peer));
  }

  Path pid(int peer) {
    return root.resolve("pids").resolve(Integer.toString(peer));
  }

  /** A peer's working folder, which outlasts a wipe. */
  Path run(int peer) {
    return root.resolve("run").resolve(Integer.toString(peer));
  }

  Path log(int peer) {
    return run(peer).resolve("log");
  }

  /** The peer is cut off while this file exists. */
  Path cutMark(int peer) {
    return run(peer).resolve(CuttablePeer.MARK);
  }
}
