package org.deskfarm.query;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.SqlSource;

/**
 * SQL with a gap for each source, since those are numbered only when the fragment is whole.
 *
 * @param texts what comes before each input, and after the last
 */
record SelectText(List<String> texts, List<FragmentInput> inputs) {
  static SelectText of(String text) {
    return new SelectText(List.of(text), List.of());
  }

  /** The input's rows, under the names of these columns. */
  static SelectText reading(FragmentInput input, List<PlanColumn> columns) {
    String names = columns.isEmpty() ? "" : " t(" + ExpressionPrinter.names(columns) + ")";
    return new SelectText(List.of("SELECT * FROM ", names), List.of(input));
  }

  /** A condition that holds if the input has this hash, and seldom otherwise. */
  static SelectText mayBeIn(String hash, FragmentInput hashes) {
    return new SelectText(List.of("(" + hash + ").maybe_in_", ""), List.of(hashes));
  }

  /** Puts each in brackets, with the word between them. */
  static SelectText joined(List<SelectText> operands, String word) {
    return operands.stream()
        .map(each -> each.between("(", ")"))
        .reduce((first, second) -> first.then(second.between(" " + word + " ", "")))
        .orElseThrow();
  }

  /** A SELECT from this one. SQL has no rows without columns, so no items give a dummy. */
  SelectText select(String items, String clauses) {
    return between("(", ")").selectFromJoin(items, clauses);
  }

  SelectText selectFromJoin(String items, String clauses) {
    return between("SELECT " + (items.isEmpty() ? "true" : items) + " FROM ", clauses);
  }

  /** With every stored source read whole. */
  SelectText broadcast() {
    return withSources(source -> source.setBroadcast(true));
  }

  SelectText withSources(UnaryOperator<SqlSource.Builder> change) {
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
    List<String> limited = new ArrayList<>(texts);
    for (int source = 0; source < inputs.size(); source++) {
      limited.set(source, limited.get(source) + "(FROM ");
      limited.set(source + 1, " LIMIT " + rows + ")" + limited.get(source + 1));
    }
    return new SelectText(limited, inputs);
  }

  String print() {
    var text = new StringBuilder(texts.getFirst());
    for (int source = 0; source < inputs.size(); source++) {
      text.append("source(").append(source).append(")").append(texts.get(source + 1));
    }
    return text.toString();
  }

  SelectText between(String before, String after) {
    return of(before).then(this).then(of(after));
  }

  SelectText then(SelectText next) {
    List<String> all = new ArrayList<>(texts);
    all.add(all.removeLast() + next.texts.getFirst());
    all.addAll(next.texts.subList(1, next.texts.size()));
    return new SelectText(all, Stream.concat(inputs.stream(), next.inputs.stream()).toList());
  }
}
