package org.deskfarm.client.get;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.deskfarm.client.Progress;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.engine.output.CsvExport;
import org.deskfarm.format.text.OptionsInForce;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.format.wire.TextOptions;
import org.deskfarm.format.wire.TypedColumn;
import org.deskfarm.query.PartitionedOutput;

/** Makes one local CSV file of stored ones. Their bytes are fetched to this PC's disk first. */
public final class TableDownload {
  private static final Set<ColumnType> MOMENTS =
      EnumSet.of(ColumnType.DATE, ColumnType.TIME, ColumnType.TIMESTAMP, ColumnType.TIMESTAMPTZ);

  private final Download download;
  private final TextOptions options;
  private final List<NamedFile> files;
  private final List<String> hidden;

  /**
   * Chooses the files that a job would read.
   *
   * @param options for the files that have none of their own
   */
  public TableDownload(Download download, OpenedFiles opened, TextOptions options)
      throws NotATable {
    this.download = download;
    this.options = options;
    var chosen = InputFiles.of(opened);
    files = PartitionedOutput.inOrderOfRows(chosen.files(), file -> file);
    hidden = chosen.leftOut();
    String unused =
        OptionsInForce.unused(options, files.stream().map(NamedFile::getManifest).iterator());
    if (unused != null) {
      throw new NotATable(unused);
    }
  }

  /** The paths that are left out, litter aside. */
  public List<String> leftOut() {
    return hidden;
  }

  /** Nothing appears unless every file can be read. */
  public void toFile(Path local, Progress progress) throws IOException, InterruptedException {
    try (var draft = new Draft(local)) {
      Path fetched = draft.makeFile(draft.path().resolveSibling("fetched"));
      try (FileChannel out = FileChannel.open(draft.makeFile(draft.path()), WRITE)) {
        TextOptions reading = write(fetched, Channels.newOutputStream(out), progress);
        out.force(false);
        if (OptionsInForce.any(reading)) {
          var _ = ReadingNote.write(draft.path(), reading);
        }
      }
      draft.publish();
    }
  }

  public void toStream(OutputStream out) throws IOException, InterruptedException {
    try (Scratch scratch = Scratch.temporary("deskfarm-table-")) {
      write(
          scratch.change(() -> Files.createFile(scratch.path().resolve("fetched"))),
          out,
          Progress.IGNORED);
    }
  }

  /**
   * Those that every file was put with. A date or a time is left to its spelling, since the copy
   * lacks the options that may be needed to read it.
   */
  private List<TypedColumn> declaredTypes() {
    List<List<TypedColumn>> ofFiles =
        files.stream()
            .map(file -> file.getManifest().getReading())
            .map(own -> own.hasOutput() ? List.<TypedColumn>of() : own.getTypesList())
            .distinct()
            .toList();
    return ofFiles.stream()
        .flatMap(List::stream)
        .distinct()
        .filter(type -> ofFiles.stream().allMatch(own -> own.contains(type)))
        .filter(type -> !MOMENTS.contains(type.getType()))
        .toList();
  }

  private TextOptions write(Path fetched, OutputStream out, Progress progress)
      throws IOException, InterruptedException {
    // First, since a few corrections may take them away.
    List<NamedFile> withVectors = download.withVectors(files);
    download.join(files, fetched, new byte[0], progress);
    List<Source> sources = new ArrayList<>();
    long start = 0;
    for (NamedFile file : withVectors) {
      sources.add(Source.ofFetched(file, fetched, start));
      start += file.getManifest().getSize();
    }
    try {
      var table = new CsvExport(options, out);
      table.addAll(sources);
      table.finish();
      return table.reading().toBuilder().addAllTypes(declaredTypes()).build();
    } catch (TaskException e) {
      throw new NotATable(String.valueOf(e.getMessage()), e);
    } catch (UncheckedIOException e) {
      throw Objects.requireNonNull(e.getCause());
    }
  }
}
