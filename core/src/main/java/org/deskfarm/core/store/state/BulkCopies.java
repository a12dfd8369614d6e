package org.deskfarm.core.store.state;

/**
 * Lets a model enter tens of millions of copies in seconds, where records take minutes. They get
 * into the objects' rows alone, so the catalogue must then be restored from its own snapshot.
 */
public final class BulkCopies {
  private BulkCopies() {}

  public static void enter(Catalogue catalogue, long object, int peerNumber) {
    catalogue.objects.enterHolder(object, peerNumber);
  }
}
