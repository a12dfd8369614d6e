package org.deskfarm.engine.input.feed;

import java.io.IOException;

/** Adds one source's rows to the {@link FedColumn}s that it was made for. */
interface FileFeed {
  /** Returns how many rows it added, which is 0 only at the end. */
  int add(int mostRows) throws IOException;
}
