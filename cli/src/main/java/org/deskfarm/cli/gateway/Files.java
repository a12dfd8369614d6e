package org.deskfarm.cli.gateway;

import java.io.IOException;
import java.util.List;
import org.deskfarm.client.get.RangeReader;
import org.deskfarm.format.wire.Entry;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/** What the gateway reads. Paths are exact, and never patterns. */
interface Files {
  /** What is in a folder, whose path ends in a slash. Empty if there is no such folder. */
  List<Entry> list(String folder) throws IOException, InterruptedException;

  /** Null unless a file or folder has this path. */
  @Nullable Entry find(String path) throws IOException, InterruptedException;

  /** The serial of the last naming so far, anywhere in the store. */
  default long namings() throws IOException, InterruptedException {
    return Long.MAX_VALUE;
  }

  default TextOptions readingOf(Entry file) throws IOException, InterruptedException {
    return TextOptions.getDefaultInstance();
  }

  /** Reads the very content that the entry stands for, or fails. */
  void read(Entry file, long from, long to, RangeReader.Target target)
      throws IOException, InterruptedException;

  /** It ends as a multipart upload's does, or clients would take it for an MD5 and check it. */
  static String entityTag(Entry file) {
    return "\"%016x%016x-1\"".formatted(file.getStart(), file.getSize());
  }
}
