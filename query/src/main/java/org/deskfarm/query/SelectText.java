package org.deskfarm.query;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.deskfarm.format.WorkBudget;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.SqlSource;

/**
 * SQL with a gap for each source, since those are numbered only when the fragment is whole.
 *
 * @param texts what comes before each input, and after the last
 */
record SelectText(List<String> texts, List<FragmentInput> inputs) {
  /** Besides its characters. */
  private static final long BYTES_PER_PIECE = 50;

  SelectText {
    WorkBudget.make(BYTES_PER_PIECE + (long) Long.BYTES * texts.size());
  }

  static SelectText of(String text) {
    return new SelectText(List.of(text), List.of());
  }

  /** The input's rows, under the names of these columns. */
  static SelectText reading(FragmentInput input, List<PlanColumn> columns) {
    String names = columns.isEmpty() ? "" : " t(" + ExpressionPrinter.names(columns) + ")";
    WorkBudget.make(names.length());
    return new SelectText(List.of("SELECT * FROM ", names), List.of(input));
  }

  /** A condition that holds if the input has this hash, and seldom otherwise. */
  static SelectText mayBeIn(String hash, FragmentInput hashes) {
    return new SelectText(List.of("(" + hash + ").maybe_in_", ""), List.of(hashes));
  }

  /** The number of the range that a sort key is in, or -1 before the first. */
  static SelectText rangeIn(String key, FragmentInput ranges) {
    return new SelectText(List.of("(" + key + ").range_in_", ""), List.of(ranges));
  }

  /** Puts each in brackets, with the word between them. */
  static SelectText joined(List<SelectText> operands, String word) {
    List<SelectText> parts = new ArrayList<>();
    SelectText between = of(") " + word + " (");
    for (SelectText operand : operands) {
      parts.add(between);
      parts.add(operand);
    }
    parts.set(0, of("("));
    parts.add(of(")"));
    return concat(parts);
  }

  /** A SELECT from this one. SQL has no rows without columns, so no items give a dummy. */
  SelectText select(String items, String clauses) {
    return between(selectFrom(items) + "(", ")" + clauses);
  }

  SelectText selectFromJoin(String items, String clauses) {
    return between(selectFrom(items), clauses);
  }

  private static String selectFrom(String items) {
    return "SELECT " + (items.isEmpty() ? "true" : items) + " FROM ";
  }

  Stream<SqlSource> storedSources() {
    return inputs.stream()
        .flatMap(
            input ->
                input instanceof FragmentInput.Stored(SqlSource source)
                    ? Stream.of(source)
                    : Stream.empty());
  }

  /** With every stored source read whole. */
  SelectText broadcast() {
    return withSources(source -> source.setBroadcast(true));
  }

  SelectText divisible() {
    return new SelectText(
        texts,
        inputs.stream()
            .<FragmentInput>map(
                input ->
                    switch (input) {
                      case FragmentInput.Stored(SqlSource source) ->
                          new FragmentInput.Stored(source.toBuilder().setDivisible(true).build());
                      case FragmentInput.Exchanged sent ->
                          new FragmentInput.Exchanged(
                              sent.map(), sent.columns(), sent.partitions(), sent.keys(), true);
                    })
            .toList());
  }

  SelectText withSources(UnaryOperator<SqlSource.Builder> change) {
    WorkBudget.make(BYTES_PER_PIECE * inputs.size());
    return new SelectText(
        texts,
        inputs.stream()
            .map(
                input ->
                    input instanceof FragmentInput.Stored(SqlSource source)
                        ? new FragmentInput.Stored(change.apply(source.toBuilder()).build())
                        : input)
            .toList());
  }

  /** With no more than so many rows from each source. */
  SelectText ofFirstRows(int rows) {
    WorkBudget.make(length());
    List<String> limited = new ArrayList<>(texts);
    for (int source = 0; source < inputs.size(); source++) {
      limited.set(source, limited.get(source) + "(FROM ");
      limited.set(source + 1, " LIMIT " + rows + ")" + limited.get(source + 1));
    }
    return new SelectText(limited, inputs);
  }

  String print() {
    WorkBudget.make(length() + BYTES_PER_PIECE * inputs.size());
    var text = new StringBuilder(texts.getFirst());
    for (int source = 0; source < inputs.size(); source++) {
      text.append("source(").append(source).append(")").append(texts.get(source + 1));
    }
    return text.toString();
  }

  SelectText between(String before, String after) {
    return concat(List.of(of(before), this, of(after)));
  }

  SelectText then(SelectText next) {
    return concat(List.of(this, next));
  }

  private long length() {
    return texts.stream().mapToLong(String::length).sum();
  }

  private static SelectText concat(List<SelectText> parts) {
    List<String> texts = new ArrayList<>();
    List<FragmentInput> inputs = new ArrayList<>();
    List<String> sinceInput = new ArrayList<>();
    for (SelectText part : parts) {
      sinceInput.add(part.texts.getFirst());
      if (!part.inputs.isEmpty()) {
        texts.add(glued(sinceInput));
        texts.addAll(part.texts.subList(1, part.inputs.size()));
        inputs.addAll(part.inputs);
        sinceInput = new ArrayList<>(List.of(part.texts.getLast()));
      }
    }
    texts.add(glued(sinceInput));
    return new SelectText(texts, inputs);
  }

  private static String glued(List<String> pieces) {
    WorkBudget.make(pieces.stream().mapToLong(String::length).sum());
    return String.join("", pieces);
  }
}
