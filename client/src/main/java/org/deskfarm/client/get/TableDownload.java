package org.deskfarm.client.get;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.client.Progress;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.Source;
import org.deskfarm.engine.output.CsvExport;
import org.deskfarm.format.text.InputNames;
import org.deskfarm.format.text.InputNames.Kind;
import org.deskfarm.format.text.OptionsInForce;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.format.wire.TextOptions;

/** Makes one local CSV file of stored ones. Their bytes are fetched to this PC's disk first. */
public final class TableDownload {
  private TableDownload() {}

  /**
   * Nothing appears unless every file can be read.
   *
   * @param options for the files that have none of their own
   * @return the paths that were left out, litter aside
   */
  public static List<String> run(
      Download download, OpenedFiles opened, TextOptions options, Path local, Progress progress)
      throws IOException, InterruptedException {
    int depth = Paths.names(opened.getBase()).size();
    List<NamedFile> files = new ArrayList<>();
    List<String> hidden = new ArrayList<>(opened.getTableLogsList());
    for (NamedFile file : opened.getFilesList()) {
      List<Kind> kinds =
          Paths.names(file.getPath()).stream().skip(depth).map(InputNames::kindOf).toList();
      if (kinds.stream().allMatch(Kind.INPUT::equals)) {
        files.add(file);
      } else if (!kinds.contains(Kind.LITTER)) {
        hidden.add(file.getPath());
      }
    }
    String objection = InputNames.objectionToLeavingOut(hidden);
    if (objection != null) {
      throw new IOException(objection);
    }
    if (files.isEmpty()) {
      throw new IOException(
          opened.getBase()
              + " has no files to read"
              + (hidden.isEmpty() ? "" : "; " + hidden.getFirst() + " is hidden, and left out"));
    }
    String unused =
        OptionsInForce.unused(options, files.stream().map(NamedFile::getManifest).iterator());
    if (unused != null) {
      throw new IOException(unused);
    }
    write(download, files, options, local, progress);
    return hidden;
  }

  private static void write(
      Download download, List<NamedFile> files, TextOptions options, Path local, Progress progress)
      throws IOException, InterruptedException {
    try (var draft = new Draft(local)) {
      Path fetched = draft.makeFile(draft.path().resolveSibling("fetched"));
      download.join(files, fetched, new byte[0], progress);
      try (FileChannel out = FileChannel.open(draft.makeFile(draft.path()), WRITE)) {
        var table = new CsvExport(options, Channels.newOutputStream(out));
        List<Source> sources = new ArrayList<>();
        long start = 0;
        for (NamedFile file : files) {
          sources.add(Source.ofFetched(file, fetched, start));
          start += file.getManifest().getSize();
        }
        table.addAll(sources);
        table.finish();
        out.force(false);
      } catch (TaskException e) {
        throw new IOException(e.getMessage(), e);
      }
      draft.publish();
    }
  }
}
