package org.deskfarm.net;

import org.deskfarm.format.object.NativeCrypto;

/** Loads side by side the two native libraries that a first connection would load in turn. */
public final class FirstHandshake {
  private FirstHandshake() {}

  /** Returns once that of TLS is loaded. */
  public static void prepare() {
    Thread.ofPlatform().daemon().start(NativeCrypto::load);
    Connector.loadLibrary();
  }
}
