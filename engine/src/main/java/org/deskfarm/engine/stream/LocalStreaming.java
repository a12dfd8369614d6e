package org.deskfarm.engine.stream;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.TaskResult;

/** Tries a Streaming job on local files, with no cluster, through the code that peers run. */
public final class LocalStreaming {
  private LocalStreaming() {}

  /**
   * Runs one map and, unless {@code reducers} is 0, one reduce, and writes the job's lines.
   *
   * @param shipped with {@code path} naming a local file; no digest or manifest is needed
   * @param sampleRecords how many records to read in all, shared among the files
   * @return the counts and counters, or the failure; and the end of the scripts' standard error
   */
  public static TaskResult run(
      Program program,
      List<ShippedFile> shipped,
      List<Path> inputs,
      int reducers,
      long sampleRecords,
      OutputStream out)
      throws IOException, InterruptedException {
    throw new UnsupportedOperationException("Local Streaming");
  }
}
