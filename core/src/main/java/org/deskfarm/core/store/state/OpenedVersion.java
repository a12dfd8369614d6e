package org.deskfarm.core.store.state;

import org.deskfarm.core.env.Identity;
import org.deskfarm.format.wire.OpenedFiles;

/** A hash of what opening a name gives, by which the leader knows whether a client's copy holds. */
public final class OpenedVersion {
  private OpenedVersion() {}

  /** That of a whole answer is the sum of its pages'. */
  public static long of(OpenedFiles opened) {
    return opened.getVersion();
  }

  /** Folders remember their hashes, so a large one takes no longer than a file. */
  public static long of(String typed, Namespace names, Identity user) {
    Selection selection = names.selection(user);
    var _ = selection.matches(typed);
    return selection.openedVersion();
  }
}
