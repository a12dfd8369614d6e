package org.deskfarm.lab.audit;

import java.util.Locale;

/** One call and its answer. Times are nanoseconds into the run, on the clients' one clock. */
record Operation(int client, int shelf, long start, long end, ShelfCall call, Answer answer) {
  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%10.4f to %10.4f  client %d  shelf %d  %s: %s",
        start / 1e9,
        end / 1e9,
        client,
        shelf,
        call,
        answer);
  }
}
