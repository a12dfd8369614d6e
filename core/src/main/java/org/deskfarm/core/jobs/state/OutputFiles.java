package org.deskfarm.core.jobs.state;

import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.format.text.JoinedFile;
import org.deskfarm.format.text.Misfits;
import org.deskfarm.format.wire.InputTraits;
import org.deskfarm.format.wire.LeftFile;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TextOptions;
import org.deskfarm.format.wire.Winner;

/** The files of a finished job that changes no table. Each is made only when it is asked for. */
final class OutputFiles {
  private final SubmitJob spec;
  private final Winners winners;
  private final TextOptions reading;

  OutputFiles(SubmitJob spec, Winners winners, InputTraits traits) {
    this.spec = spec;
    this.winners = winners;
    TextOptions.Builder options =
        spec.getOutputColumnsCount() == 0
            ? TextOptions.newBuilder()
            : Misfits.reading(
                spec.getOutputColumnsList(),
                winners.parts().stream().map(Winner::getOutput).toList())
                .toBuilder();
    reading = options.setLineBreakSigns(traits.getLineBreakSigns()).build();
  }

  Iterator<NamedFile> all() {
    Stream<NamedFile> kept =
        spec.getProgram().getStreaming().getKeepFilesCount() == 0
            ? Stream.empty()
            : winners.published().stream().flatMap(this::keptBy);
    Stream<NamedFile> parts =
        spec.getProgram().getStage().hasParquet()
            ? PartitionFiles.of(spec, winners.parts())
            : parts();
    // Unlike flatMap, concat takes no more from a stream than is asked of it.
    return Stream.concat(Stream.concat(parts, kept), Stream.of(file("_SUCCESS", List.of())))
        .iterator();
  }

  /** Readers go by the order of names, so all the numbers have one width. */
  static String partName(int number, int parts, String suffix) {
    int width = Math.max(5, String.valueOf(parts - 1).length());
    return String.format(Locale.ROOT, "part-%0" + width + "d%s", number, suffix);
  }

  private Stream<NamedFile> parts() {
    List<List<Winner>> parts = winners.files();
    return IntStream.range(0, parts.size())
        .mapToObj(
            part -> file(partName(part, parts.size(), spec.getPartSuffix()), parts.get(part)));
  }

  private NamedFile file(String name, List<Winner> writers) {
    var manifest =
        JoinedFile.of(writers.stream().map(Winner::getOutput).toList()).setKey(spec.getKey());
    if (!writers.isEmpty() && spec.getProgram().hasStage()) {
      StageOutputs.addSchema(manifest, spec.getProgram(), writers);
    } else if (!writers.isEmpty() && reading.getSerializedSize() > 0) {
      manifest.setReading(reading);
    }
    return NamedFile.newBuilder().setPath(name).setManifest(manifest).build();
  }

  private Stream<NamedFile> keptBy(Winner winner) {
    TaskName task = winner.getTask();
    String folder =
        task.hasRange()
            ? String.format(Locale.ROOT, "%s/reduce-%05d/", Paths.KEPT_FILES, task.getRange())
            : String.format(Locale.ROOT, "%s/map-%05d/", Paths.KEPT_FILES, task.getSplits(0));
    return winner.getOutput().getFilesList().stream().map(file -> kept(folder, file));
  }

  private NamedFile kept(String folder, LeftFile file) {
    var content = TaskOutput.newBuilder().addAllChunks(file.getChunksList()).build();
    return NamedFile.newBuilder()
        .setPath(folder + file.getName())
        .setManifest(JoinedFile.of(List.of(content)).setKey(spec.getKey()))
        .build();
  }
}
