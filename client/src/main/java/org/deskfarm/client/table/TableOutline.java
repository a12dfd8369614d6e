package org.deskfarm.client.table;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import org.deskfarm.core.store.state.PackedManifest;
import org.deskfarm.format.schema.ChunkRuns;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.schema.ValueRange;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.query.FileFacts;
import org.deskfarm.query.RowFacts;
import org.deskfarm.query.ScanConditions;

/**
 * A table's files in the order in which a job numbers their chunks. Any number of queries may share
 * it. Neighbours' ranges are joined, so that a query of one day passes over months at a time.
 */
final class TableOutline {
  private static final int FILES_IN_A_GROUP = 64;

  /** A file whose chunks may not be listed yet, and their places among the table's. */
  record OutlinedFile(TableSchema.TableFile file, int first, int end) {}

  final TableSchema table;
  final List<OutlinedFile> files = new ArrayList<>();

  /** For {@code SkippedChunks.files}. */
  final long filesHash;

  private final List<Group> groups;

  /** {@code all} has the table's files, and any empty ones among them. */
  TableOutline(List<NamedFile> all, TableSchema table) {
    this.table = table;
    // A job takes files in the order of their paths, and a pattern opens them in that of its
    // matches.
    var ordered = new TreeMap<String, NamedFile>();
    all.forEach(each -> ordered.put(each.getPath(), each));
    Map<String, TableSchema.TableFile> members = new HashMap<>();
    table.files().forEach(each -> members.put(each.file().getPath(), each));
    int first = 0;
    for (NamedFile each : ordered.values()) {
      int end =
          first + Math.max(each.getOutlinedChunks(), TableSchema.asRead(each).getChunksCount());
      TableSchema.TableFile member = members.get(each.getPath());
      if (member != null && end > first) {
        files.add(new OutlinedFile(member, first, end));
      }
      first = end;
    }
    filesHash =
        ChunkRuns.hash(
            ordered.values().stream()
                .map(NamedFile::getManifest)
                .filter(each -> each.getChunksCount() > 0)
                .mapToLong(PackedManifest::startOf));
    groups =
        files.stream().gather(Gatherers.windowFixed(FILES_IN_A_GROUP)).map(Group::new).toList();
  }

  /** Those whose own ranges and hashes don't rule them out, in order. */
  List<OutlinedFile> mayMatch(ScanConditions conditions, PartKeys keys) {
    return groups.stream()
        .filter(conditions::mayMatch)
        .flatMap(group -> group.members.stream())
        .filter(each -> conditions.mayMatch(facts(each).filteredBy(keys.inFile(each.file))))
        .toList();
  }

  private FileFacts facts(OutlinedFile each) {
    return FileFacts.of(table, each.file, each.file.ranges());
  }

  /** What holds for all the rows of some files. It works a column out when it is first asked. */
  private final class Group implements RowFacts {
    private record Bounds(boolean allNull, Optional<ValueRange> range) {}

    private final List<OutlinedFile> members;
    private final Map<Integer, Bounds> columns = new ConcurrentHashMap<>();

    Group(List<OutlinedFile> members) {
      this.members = members;
    }

    @Override
    public Optional<ValueRange> range(int column) {
      return columns.computeIfAbsent(column, this::join).range;
    }

    @Override
    public boolean isAllNull(int column) {
      return columns.computeIfAbsent(column, this::join).allNull;
    }

    @Override
    public boolean mayHold(int column, String key) {
      return true;
    }

    private Bounds join(int column) {
      List<Optional<ValueRange>> ranges =
          members.stream()
              .map(TableOutline.this::facts)
              .filter(facts -> !facts.isAllNull(column))
              .map(facts -> facts.range(column))
              .toList();
      return new Bounds(
          ranges.isEmpty(),
          ranges.stream().anyMatch(Optional::isEmpty)
              ? Optional.empty()
              : ranges.stream()
                  .flatMap(Optional::stream)
                  .reduce(
                      (one, other) ->
                          new ValueRange(
                              one.least().min(other.least()),
                              one.greatest().max(other.greatest()))));
    }
  }
}
