package org.deskfarm.client.direct;

import java.io.IOException;

/** A direct query is given up. A job can still answer it, or say why not. */
final class NeedsJob extends IOException {
  private static final long serialVersionUID = 1;

  NeedsJob(String why) {
    super(why);
  }
}
