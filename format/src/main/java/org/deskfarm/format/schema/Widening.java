package org.deskfarm.format.schema;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.TypedColumn;
import org.deskfarm.format.wire.ValueTrait;
import org.jspecify.annotations.Nullable;

/** Joins one column of many files, or of one file's splits, whatever their order. */
final class Widening {
  /** A file that has so many more numbers than texts is one of numbers. Fewer are strays. */
  private static final int FILE_OF_NUMBERS = 3;

  private final String name;
  private final ColumnFacts facts = new ColumnFacts();

  /** The types of the files that have no value in it. They count only if no file has one. */
  private final ColumnFacts unused = new ColumnFacts();

  /** By each type's name, the first file that has it. */
  private final Map<String, String> examples = new LinkedHashMap<>();

  /** Some file has no text that its values could be read as. */
  private boolean typedInParquet;

  private @Nullable ValueRange range;
  private boolean rangeKnown = true;
  private int files;

  /** A column that only folders name is read as DuckDB reads it, with no doubt. */
  private boolean inFiles;

  /** A folder has the word NULL, which is text unless other values give it a type. */
  private boolean hasNullWord;

  private long textLead;

  /** Release 0.5.0 judged some file, and counted its markers as texts. */
  private boolean leadMayBeMarkers;

  /** That of the file which has most numbers and dates beyond its texts, or 0. */
  private long leastLead;

  Widening(String name) {
    this.name = name;
  }

  String name() {
    return name;
  }

  void add(TableSchema.TableFile file, int place, Optional<ValueRange> own) {
    inFiles = true;
    TypedColumn column = file.own().getColumns(place);
    leadMayBeMarkers |=
        column.getType() == ColumnType.VARCHAR
            && column.getTraits() != 0
            && !file.summary().getLeadsOmitMarkers();
    add(file, column, own, TextLeads.least(file.summary(), place, column), file.own().getParquet());
  }

  /** It never counts as text, since a folder's name may well stand for a missing number. */
  void add(TableSchema.TableFile file, FolderValue value) {
    inFiles |= value.declared() != null;
    hasNullWord |= value.mayBeNull();
    add(
        file,
        value.column(),
        value.range(),
        value.number().isPresent() ? -file.summary().getRows() : 0,
        false);
  }

  private void add(
      TableSchema.TableFile file,
      TypedColumn column,
      Optional<ValueRange> own,
      long ownLead,
      boolean parquet) {
    files++;
    if (column.getType() == ColumnType.NO_VALUES) {
      return;
    } else if (column.getAllNull() || file.summary().getRows() == 0) {
      unused.add(column, own);
      return;
    }
    facts.add(column, own);
    boolean declaredText = column.getType() == ColumnType.VARCHAR && column.getTraits() == 0;
    long lead = declaredText ? 0 : ownLead;
    textLead += lead;
    leastLead = Math.min(leastLead, lead);
    examples.putIfAbsent(ColumnTypes.spell(column), file.file().getPath());
    typedInParquet |= parquet && column.getType() != ColumnType.VARCHAR;
    rangeKnown &= own.isPresent();
    own.ifPresent(values -> range = range == null ? values : range.union(values));
  }

  /** As a file's schema holds it. */
  TypedColumn column() {
    return (examples.isEmpty() ? withoutValues() : facts.column()).setName(name).build();
  }

  long textLead() {
    return textLead;
  }

  Optional<ValueRange> range() {
    return Optional.ofNullable(rangeKnown ? range : null);
  }

  /** As a table has it. */
  TableSchema.Field field() {
    TypedColumn column =
        examples.isEmpty() ? column() : weighed().columnOfTable().setName(name).build();
    boolean text = column.getType() == ColumnType.VARCHAR;
    String where =
        examples.entrySet().stream()
            .map(each -> each.getKey() + " in " + each.getValue())
            .collect(Collectors.joining(" but "));
    if (text && typedInParquet) {
      throw new IllegalArgumentException(
          "the column \"%s\" is %s, and no type holds them all without loss; save the files with one type for it, or keep them apart"
              .formatted(name, where));
    }
    Optional<Doubt> doubt =
        Doubt.of(column, textLead > 0)
            .filter(_ -> inFiles)
            .map(
                found ->
                    examples.size() == 1
                        ? found
                        : new Doubt(
                            found.allowed(),
                            found.cause(),
                            "It is " + where + ". " + found.cure()));
    return new TableSchema.Field(column, text ? Optional.empty() : range(), files, doubt);
  }

  /** Only a whole table can be weighed, since one more file may turn the scale. */
  private ColumnFacts weighed() {
    boolean leadHolds =
        leadMayBeMarkers
            ? facts.has(ValueTrait.MANY_TEXTS) && leastLead == 0
            : leastLead > -FILE_OF_NUMBERS;
    return textLead > 0 && leadHolds && facts.column().getType() == ColumnType.VARCHAR
        ? ColumnFacts.ofFreeText()
        : facts;
  }

  private TypedColumn.Builder withoutValues() {
    TypedColumn.Builder column = unused.column().clearTraits().clearDigits();
    if (hasNullWord
        && (column.getType() == ColumnType.NO_VALUES || column.getType() == ColumnType.VARCHAR)) {
      return column.setType(ColumnType.VARCHAR);
    }
    return column.setAllNull(column.getType() != ColumnType.NO_VALUES);
  }
}
