package org.deskfarm.sql.change;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.deskfarm.sql.plan.RefusedStatementException;
import org.deskfarm.sql.plan.SqlPhrase;

/** Steps through some phrases of a statement that DuckDB can parse. */
final class Clause {
  private final String statement;
  private final List<SqlPhrase> all;
  private int next;

  Clause(String statement, List<SqlPhrase> phrases) {
    this.statement = statement;
    all = phrases;
  }

  static RefusedStatementException unsupported(String what) {
    return new RefusedStatementException("A statement can't use " + what + ".");
  }

  boolean isEmpty() {
    return next == all.size();
  }

  /** Whether these words come next. */
  boolean at(String... words) {
    return next + words.length <= all.size()
        && IntStream.range(0, words.length).allMatch(word -> all.get(next + word).is(words[word]));
  }

  boolean atAny(Set<String> words) {
    return !isEmpty() && words.contains(all.get(next).word());
  }

  /** Moves past them, if they do. */
  boolean take(String... words) {
    boolean found = at(words);
    next += found ? words.length : 0;
    return found;
  }

  void expect(String... words) {
    if (!take(words)) {
      throw unexpected();
    }
  }

  void expectEnd() {
    if (!isEmpty()) {
      throw unexpected();
    }
  }

  RefusedStatementException unexpected() {
    return isEmpty()
        ? new RefusedStatementException("The statement ends too soon.")
        : unsupported(text(next, Math.min(all.size(), next + 2)) + " there");
  }

  /** What is in the brackets that come next, without moving past them. */
  Clause peekInside() {
    if (!at("(")) {
      throw unexpected();
    }
    return new Clause(statement, all.get(next).inside());
  }

  Clause inside() {
    Clause inside = peekInside();
    next++;
    return inside;
  }

  /** The next phrase as it is written. */
  String one() {
    if (isEmpty()) {
      throw unexpected();
    }
    next++;
    return text(next - 1, next);
  }

  boolean atQuotation() {
    return !isEmpty() && "'\"".contains(all.get(next).word().substring(0, 1));
  }

  /** Without any quotes. */
  String name() {
    if (!atQuotation()) {
      return one();
    }
    int from = next++;
    String quote = all.get(from).word().substring(0, 1);
    // A doubled quote ends one phrase, and starts another.
    while (!isEmpty()
        && all.get(next).start() == all.get(next - 1).end()
        && all.get(next).word().startsWith(quote)) {
      next++;
    }
    String written = text(from, next);
    return written.substring(1, written.length() - 1).replace(quote + quote, quote);
  }

  /** Those in the brackets that come next. */
  List<String> names() {
    return inside().items().stream().map(Clause::onlyName).toList();
  }

  String onlyName() {
    String name = name();
    expectEnd();
    return name;
  }

  /** Moves up to the first of these words that is no part of an expression, or else to the end. */
  Clause upTo(Set<String> words) {
    int from = next;
    for (int cases = 0; !isEmpty(); next++) {
      boolean compares = at("from") && follows("distinct");
      if (cases == 0 && atAny(words) && !compares && !follows(".")) {
        break;
      }
      // Any word is a name there.
      if (!follows(".") && !follows("as")) {
        cases += at("case") ? 1 : at("end") ? -1 : 0;
      }
    }
    return new Clause(statement, all.subList(from, next));
  }

  /** The rest, as commas part it. A last comma starts no item. */
  List<Clause> items() {
    List<Clause> items = new ArrayList<>();
    while (!isEmpty()) {
      items.add(upTo(Set.of(",")));
      var _ = take(",");
    }
    return items;
  }

  /** The rest, as it is written. It doesn't move. */
  String text() {
    return text(next, all.size());
  }

  /** The rest as a value. No column has another default than NULL. */
  String value() {
    if (IntStream.range(next + 1, all.size())
        .anyMatch(at -> all.get(at - 1).is("columns") && all.get(at).is("("))) {
      throw unsupported("COLUMNS() as one value");
    } else if (all.stream().skip(next).anyMatch(phrase -> phrase.is(","))) {
      // In brackets, it would pass for a row.
      throw unsupported(text() + " as one value");
    }
    return next + 1 == all.size() && at("default") ? "NULL" : text();
  }

  /** Where the next phrase starts in the statement. */
  int position() {
    return isEmpty() ? statement.length() : all.get(next).start();
  }

  private boolean follows(String word) {
    return next > 0 && all.get(next - 1).is(word);
  }

  private String text(int from, int to) {
    return from == to ? "" : statement.substring(all.get(from).start(), all.get(to - 1).end());
  }
}
