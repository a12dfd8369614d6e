package org.deskfarm.core.transfer;

import org.deskfarm.format.wire.ShippedFile;

/** The shipped files that PCs pass on to each other, and keep for later jobs. */
public final class LargeShipments {
  private static final long LEAST_BYTES = 16 << 20;

  private LargeShipments() {}

  /** Not a stored table, nor a copy of one, which must leave every disk when it is purged. */
  public static boolean include(ShippedFile file) {
    return file.getManifest().getSize() >= LEAST_BYTES
        && !file.getDigest().isEmpty()
        && file.getCopiedFromCount() == 0;
  }
}
