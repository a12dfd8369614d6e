package org.deskfarm.sql.plan;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.sql.plan.CastSite.Origin;
import org.deskfarm.sql.plan.CastSite.Slot;
import org.deskfarm.sql.plan.GuessedValues.Source;

/**
 * The types that have been given to a statement's sites, round by round. A cast is for values of
 * one type, and lapses if a cast beneath it gives them another, which it might round.
 */
final class DecimalCasts {
  private record Key(CastSite site, SqlType own) {}

  private final List<QueryTable> tables;
  private final Map<Key, SqlType> given = new HashMap<>();
  private final Map<Key, SqlType> wanted = new HashMap<>();
  private final Map<Key, Integer> rounds = new HashMap<>();

  /** They are doubles whatever their own types. */
  private final Set<Slot> doubles = new HashSet<>();

  /** As last seen. With {@code COLUMNS}, one slot has several. */
  private Map<Slot, List<SqlType>> ownTypes = Map.of();

  DecimalCasts(List<QueryTable> tables) {
    this.tables = tables;
  }

  /**
   * Asks for another type for each decimal within the source's, from the next round on.
   *
   * @return whether that differs
   */
  boolean want(Source source, UnaryOperator<SqlType> change) {
    Key key = key(source);
    SqlType from = given.getOrDefault(key, key.own);
    SqlType to = changed(from, change);
    if (!to.equals(from)) {
      wanted.merge(key, to, (earlier, _) -> changed(earlier, change));
    }
    return !to.equals(from);
  }

  /** How many have changed its type. */
  int rounds(Source source) {
    return rounds.getOrDefault(key(source), 0);
  }

  /** Ends a round, and returns whether any type has changed. */
  boolean apply() {
    boolean any = !wanted.isEmpty();
    given.putAll(wanted);
    wanted.keySet().forEach(key -> rounds.merge(key, 1, Integer::sum));
    wanted.clear();
    return any;
  }

  /** Takes the slots' own types from a trial, and returns whether that changes any cast. */
  boolean fitTo(Map<Slot, List<SqlType>> types) {
    Map<Slot, String> before = ofSlots();
    ownTypes = types;
    return !ofSlots().equals(before);
  }

  /** Takes effect at once, and returns whether it is a change. */
  boolean setDouble(Slot slot, boolean isDouble) {
    return isDouble ? doubles.add(slot) : doubles.remove(slot);
  }

  /** Templates for {@link SyntaxTrees#wrap}. */
  Map<Slot, String> ofSlots() {
    Map<Slot, String> casts = new HashMap<>();
    ownTypes.forEach(
        (slot, types) -> {
          List<SqlType> cast =
              types.stream().filter(own -> given.containsKey(new Key(slot, own))).toList();
          if (!cast.isEmpty()) {
            casts.put(
                slot,
                types.size() > 1
                    ? byType(slot, cast)
                    : "CAST(x AS " + target(slot, cast.getFirst()) + ")");
          }
        });
    doubles.forEach(slot -> casts.put(slot, "CAST(x AS DOUBLE)"));
    return casts;
  }

  /** As the statement is to see them. */
  List<QueryTable> tables() {
    List<QueryTable.Builder> seen = tables.stream().map(QueryTable::toBuilder).toList();
    given.forEach(
        (key, type) -> {
          if (key.site instanceof Origin origin) {
            seen.get(origin.table()).getColumnsBuilder(origin.column()).setOriginal(type);
          }
        });
    return seen.stream().map(QueryTable.Builder::build).toList();
  }

  private Key key(Source source) {
    return new Key(
        source.site(),
        source.site() instanceof Origin origin
            ? tables.get(origin.table()).getColumns(origin.column()).getType()
            : source.type());
  }

  private String target(Slot slot, SqlType own) {
    return SqlTypes.spell(given.getOrDefault(new Key(slot, own), own));
  }

  /** The binder works out the field's name, and so picks the type. Only a cast is left of it. */
  private String byType(Slot slot, List<SqlType> types) {
    var fields = new StringBuilder();
    var cases = new StringBuilder();
    for (int at = 0; at < types.size(); at++) {
      fields.append("t%s := NULL::%s, ".formatted(at, target(slot, types.get(at))));
      cases.append(
          "WHEN typeof(NULL::%s) THEN 't%s' ".formatted(SqlTypes.spell(types.get(at)), at));
    }
    return "cast_to_type(x, struct_extract(struct_pack(%sown := x), CASE typeof(x) %sELSE 'own' END))"
        .formatted(fields, cases);
  }

  private static SqlType changed(SqlType type, UnaryOperator<SqlType> change) {
    if (type.getKind() == Kind.DECIMAL) {
      return change.apply(type);
    }
    SqlType.Builder nested = type.toBuilder();
    nested.getMembersBuilderList().forEach(each -> each.setType(changed(each.getType(), change)));
    return nested.build();
  }
}
