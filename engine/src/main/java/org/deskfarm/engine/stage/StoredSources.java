package org.deskfarm.engine.stage;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.input.bytes.FileBytes;
import org.deskfarm.engine.input.feed.TableFeed;
import org.deskfarm.engine.input.infer.Inference;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.format.object.ChunkKeys;
import org.deskfarm.format.object.ExtentFiles;
import org.deskfarm.format.text.Cut;
import org.deskfarm.format.text.Splits;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.Split;
import org.deskfarm.format.wire.SqlSource;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.Workload;
import org.deskfarm.query.StageSources;
import org.deskfarm.sql.block.BlockStream;
import org.deskfarm.sql.block.RowBlock;
import org.deskfarm.sql.run.BlockSource;

/** Opens the tables and the intermediates that a task reads. */
final class StoredSources {
  private final Task task;
  private final ExtentFiles files;
  private final TaskContext context;
  private final Map<Long, Extent> extents = new HashMap<>();

  StoredSources(Workload workload, ExtentFiles files, TaskContext context) {
    this.files = files;
    this.context = context;
    task = workload.getTask();
    workload.getShippedList().forEach(extent -> extents.put(ExtentFiles.idOf(extent), extent));
    if (task.hasMap()) {
      workload.getExtentsList().forEach(extent -> extents.put(ExtentFiles.idOf(extent), extent));
    }
  }

  /** Of a table's split. An empty file has no chunk, but its options may name its columns. */
  Source source(Split split) {
    if (split.getChunksCount() > 0) {
      return Source.ofSplits(List.of(split), extents).getFirst();
    }
    NamedFile.Builder empty = NamedFile.newBuilder().setPath(split.getPath());
    if (split.hasReading()) {
      empty.getManifestBuilder().setReading(split.getReading());
    }
    return Source.ofStored(empty.build(), FileBytes.of(new byte[0]));
  }

  /** The map's splits, from one place up to another. */
  SplitChain share(SqlSource source, int from, int to) {
    List<Split> splits = task.getMap().getSplitsList();
    return chain(
        source,
        splits.subList(from, to),
        source.getThinning(),
        place -> context.progress((double) (from + place) / splits.size()));
  }

  /** As much of a broadcast as those splits need. */
  SplitChain broadcast(SqlSource source, int from, int to) {
    if (!source.getSliced()) {
      return whole(source);
    }
    List<Split> slices =
        task.getMap().getSplitsList().subList(from, to).stream()
            .flatMap(split -> split.getMatchingList().stream())
            .filter(rows -> rows.getStage() == source.getStage())
            .flatMap(rows -> rows.getChunksList().stream())
            .distinct()
            .map(chunk -> Split.newBuilder().addChunks(chunk).setSlices(1).build())
            .toList();
    return chain(source, slices, 1, _ -> {});
  }

  SplitChain whole(SqlSource source) {
    List<Split> splits = new ArrayList<>();
    for (ShippedFile shipped : task.getShippedList()) {
      if (shipped.getName().equals(StageSources.name(source))) {
        var file =
            NamedFile.newBuilder()
                .setPath(shipped.getPath())
                .setSnapshotDepth(shipped.getSnapshotDepth())
                .setManifest(shipped.getManifest())
                .build();
        for (int chunk = 0; chunk < file.getManifest().getChunksCount(); chunk++) {
          splits.add(Splits.of(file, chunk, RecordKind.CSV_ROWS).build());
        }
      }
    }
    return chain(source, splits, 1, _ -> {});
  }

  /**
   * One feed reads all of a table's splits, so that small ones share a block. Thinned, it takes
   * each one's first rows, since a slice in the middle costs half of the whole.
   */
  private SplitChain chain(SqlSource source, List<Split> all, int thinning, IntConsumer reached) {
    List<Split> splits = all.stream().filter(split -> split.getChunksCount() > 0).toList();
    int part = Math.max(1, thinning);
    if (source.hasStage()) {
      return new SplitChain(
          splits.size(),
          place -> {
            reached.accept(place);
            return new StoredBlocks(splits.get(place), part);
          });
    }
    QueryTable table = task.getProgram().getStage().getTables(source.getTable());
    return new SplitChain(
        1,
        _ ->
            new TableFeed(table, source.getColumnsList(), splits, extents, context, new Inference())
                .thinned(part)
                .telling(reached));
  }

  /** A chunk of an intermediate. Its slices take its blocks in turn. */
  private final class StoredBlocks implements BlockSource {
    private final int slice;
    private final int slices;
    private final InputStream body;
    private final BlockStream blocks = new BlockStream();
    private int passed;

    StoredBlocks(Split split, int thinning) {
      slice = split.getSlice();
      slices = Math.max(1, split.getSlices()) * thinning;
      Extent extent = requireNonNull(extents.get(split.getChunks(0).getObject().getId()));
      body =
          files
              .open(extent, ChunkKeys.of(split.getChunks(0), split.getKey()), Cut.BODY_SECTION)
              .asStream();
    }

    @Override
    public boolean next(RowBlock into) throws IOException {
      context.alive();
      while (blocks.next(body)) {
        if (passed++ % slices == slice) {
          blocks.unpack(into);
          return true;
        }
      }
      return false;
    }
  }
}
