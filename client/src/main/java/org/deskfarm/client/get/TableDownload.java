package org.deskfarm.client.get;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.input.BoundedInputStream;
import org.deskfarm.client.Progress;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.Source;
import org.deskfarm.engine.output.CsvExport;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.TextOptions;

/** Makes one local CSV file of stored ones. Their bytes are fetched to this PC's disk first. */
public final class TableDownload {
  private TableDownload() {}

  /**
   * Nothing appears unless every file can be read.
   *
   * @param options for the files that have none of their own
   */
  public static void run(
      Download download, List<NamedFile> files, TextOptions options, Path local, Progress progress)
      throws IOException, InterruptedException {
    try (var draft = new Draft(local)) {
      Path fetched = draft.path().resolveSibling("fetched");
      download.toFile(files, fetched, new byte[0], progress);
      try (OutputStream out = Files.newOutputStream(draft.path())) {
        var table = new CsvExport(options, out);
        long start = 0;
        for (NamedFile file : files) {
          long size = file.getManifest().getSize();
          try (InputStream bytes = Files.newInputStream(fetched)) {
            bytes.skipNBytes(start);
            table.add(
                Source.ofFetched(
                    file,
                    BoundedInputStream.builder().setInputStream(bytes).setMaxCount(size).get()));
          }
          start += size;
        }
        table.finish();
      } catch (TaskException e) {
        throw new IOException(e.getMessage(), e);
      }
      draft.publish();
    }
  }
}
