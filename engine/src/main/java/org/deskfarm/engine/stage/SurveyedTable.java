package org.deskfarm.engine.stage;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.deskfarm.engine.input.infer.FileSchema;
import org.deskfarm.format.schema.Judgements;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.wire.FoundSchema;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.StageProgram;
import org.deskfarm.format.wire.SurveyedSplit;
import org.deskfarm.query.FileFacts;
import org.deskfarm.query.ScanConditions;
import org.deskfarm.sql.plan.QueryTables;

/** A table of a query that is planned in a task: its outline, with the schemas that were found. */
final class SurveyedTable {
  private final QueryTable named;
  private final TableSchema schema;

  /** In the outline, by their paths. */
  private final Map<String, Integer> places = new HashMap<>();

  private final List<NamedFile> outline;

  /** Throws IllegalArgumentException with a message for the user, if the files are no table. */
  SurveyedTable(StageProgram stage, int place, List<SurveyedSplit> surveyed) {
    named = stage.getUnplanned().getTables(place);
    outline = stage.getOutlines(place).getFilesList();
    Map<String, List<FoundSchema>> found =
        surveyed.stream()
            .filter(split -> split.getTable() == place)
            .map(SurveyedSplit::getSchema)
            .collect(Collectors.groupingBy(FoundSchema::getPath));
    List<NamedFile> files = new ArrayList<>();
    ByteString columns = ByteString.EMPTY;
    for (NamedFile file : outline) {
      places.put(file.getPath(), places.size());
      Manifest head = file.getManifest();
      columns = head.getColumns().isEmpty() ? columns : head.getColumns();
      if (!head.getTable().getHead().getDefinition().getView().isEmpty()) {
        throw new IllegalArgumentException(
            named.getPath() + " has become a view, or has one in it. Submit the query again.");
      } else if (!head.hasTable() || head.getTable().hasPart() || head.getTable().hasHead()) {
        files.add(withSchema(file, columns, found.getOrDefault(file.getPath(), List.of())));
      }
    }
    schema = TableSchema.of(files);
    String doubt = FileSchema.doubtOfRows(schema);
    if (doubt != null) {
      throw new IllegalArgumentException(doubt);
    }
  }

  QueryTable described() {
    QueryTable table = QueryTables.of(named.getPath(), schema);
    return named.hasForOutputs()
        ? table.toBuilder().setForOutputs(named.getForOutputs()).build()
        : table;
  }

  int fileCount() {
    return schema.files().size();
  }

  /** Those whose ranges rule them out. A task has no way to ask for their chunks' indexes. */
  BitSet needless(QueryPlan plan, int place) {
    var conditions = new ScanConditions(plan, place, schema.readableFields());
    var needless = new BitSet();
    for (TableSchema.TableFile file : schema.files()) {
      if (conditions.canRuleOut()
          && !conditions.mayMatch(FileFacts.of(schema, file, file.ranges()))) {
        needless.set(requireNonNull(places.get(file.file().getPath())));
      }
    }
    return needless;
  }

  long bytesOf(BitSet files) {
    return files.stream().mapToLong(file -> TableSchema.asRead(outline.get(file)).getSize()).sum();
  }

  private static NamedFile withSchema(NamedFile file, ByteString stored, List<FoundSchema> splits) {
    NamedFile.Builder known = file.toBuilder();
    if (splits.isEmpty()) {
      known.getManifestBuilder().setColumns(stored);
      return known.build();
    } else if (Judgements.needsWholeReading(file, splits)) {
      throw new IllegalArgumentException(
          file.getPath() + " must be read whole once. Run `deskfarm describe` on it first.");
    }
    FoundSchema found = Judgements.joined(file, splits);
    if (!found.getProblem().isEmpty()) {
      throw new IllegalArgumentException(found.getProblem());
    }
    known.getManifestBuilder().setColumns(found.getColumns()).setSummary(found.getSummary());
    return known.build();
  }
}
