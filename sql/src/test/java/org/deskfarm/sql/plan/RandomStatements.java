package org.deskfarm.sql.plan;

import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Nested joins, subqueries, windows and set operations. Every relation has k, j, m and s. */
final class RandomStatements {
  private static final Pattern CHOICE = Pattern.compile("\\{([^{}]*)}");

  private static final String TABLE = "SELECT k, j, m, s FROM '/{a|a|a|b|b|b|c|c}'";

  /** {@code @} is a relation, {@code ?} a condition on the row {@code x}, and braces a choice. */
  private static final List<String> RELATIONS =
      """
      SELECT {l.k|r.k|coalesce(l.k, r.k)} k, {l|r}.j, {l|r}.m, {l|r}.s FROM @ l {|LEFT|RIGHT|FULL} JOIN @ r ON l.k = r.{k|j} AND {l.s = r.s|l.j % 4 = r.j % 4|l.m < r.m - 400}
      SELECT {l|r}.k, {l|r}.j, {l|r}.m, {l|r}.s FROM @ l {|LEFT|RIGHT|FULL} JOIN @ r ON l.j {=|IS NOT DISTINCT FROM} r.j AND {l.s = r.s|r.m > 800|l.m + r.m > 1500}
      SELECT r.k, count(*) j, sum(l.m) m, min(l.s) s FROM @ l {|LEFT|FULL} JOIN @ r ON l.k = r.k GROUP BY 1
      FROM @ x WHERE ?
      FROM @ x WHERE ? {OR|AND} ?
      SELECT k, {count(*)|count(j)|count(DISTINCT j)|max(j)} j, {sum(m)|min(m)|sum(DISTINCT m)|quantile_disc(m, 0.3)} m, max(x.s) s FROM @ x GROUP BY {k|k, x.s|ROLLUP (k)|CUBE (k, x.s)|k, ROLLUP (x.s)}
      FROM @ {UNION|UNION ALL|UNION ALL|EXCEPT|INTERSECT|EXCEPT ALL|INTERSECT ALL} FROM @
      SELECT k, rank() OVER (PARTITION BY {k|s|k, s} ORDER BY x.m) j, sum(x.m) OVER ({PARTITION BY k|PARTITION BY s|} {ORDER BY x.j|}) m, s FROM @ x
      SELECT DISTINCT {|ON (k)|ON (s, j)} * FROM @ ORDER BY m, k, j, s
      FROM @ ORDER BY m DESC, k, j, s LIMIT {20|300} OFFSET 5
      WITH w AS @ FROM w x WHERE ? UNION ALL FROM w LIMIT 10000000
      WITH w AS (SELECT *, k % 2 tied FROM @ {|ORDER BY tied} LIMIT 30) SELECT count(*) k, (SELECT count(*) FROM w) j, sum(m) - (SELECT sum(m) FROM w) m, 'a1' s FROM w LIMIT 9
      SELECT k, j, m - (SELECT min(m) FROM @) m, s FROM (FROM @ ORDER BY m, k, j, s) LIMIT 200
      """
          .lines()
          .toList();

  private static final List<String> CONDITIONS =
      """
      {x.k % 3 = 0|x.m > 300|x.j % 3 > $half|x.j IS NOT NULL|x.s LIKE 'a%'|x.k < x.j|x.k IN (7, 8, 9, NULL)}
      x.{k|j} {|NOT} IN (SELECT j FROM @ {|WHERE j > 0})
      {|NOT} EXISTS (FROM @ y WHERE y.k = x.{k|j} {|AND y.m > x.m})
      x.m > (SELECT min(m) + 400 FROM @)
      x.m < (SELECT min(m) FROM @ y WHERE y.s = x.s) + 300
      (SELECT count(*) FROM @ y WHERE y.j = x.{k|j}) < 2
      x.j {|NOT} IN (SELECT j FROM @ y WHERE y.s = x.s)
      (x.k > {ALL|ANY} (SELECT k - 200 FROM @ {|WHERE k > 0})) IS NOT {NULL|FALSE}
      """
          .lines()
          .toList();

  private final SplittableRandom random;
  private final String table;
  private final List<String> relations;
  private final List<String> conditions;

  RandomStatements(long seed, String table, List<String> relations, List<String> conditions) {
    random = new SplittableRandom(seed);
    this.table = table;
    this.relations = relations;
    this.conditions = conditions;
  }

  static String of(long seed) {
    return digest(new RandomStatements(seed, TABLE, RELATIONS, CONDITIONS).relation(3));
  }

  static String digest(String relation) {
    return "SELECT count(*), sum(m), sum(hash(k::BIGINT, j::BIGINT, m::DECIMAL(38, 2), s)) FROM "
        + relation;
  }

  String relation(int depth) {
    return "(" + expand(depth <= 0 ? table : pick(relations), depth) + ")";
  }

  String expand(String template, int depth) {
    String chosen =
        CHOICE
            .matcher(template)
            .replaceAll(
                choice ->
                    Matcher.quoteReplacement(pick(List.of(choice.group(1).split("\\|", -1)))));
    var text = new StringBuilder();
    chosen
        .chars()
        .forEach(
            letter ->
                text.append(
                    switch (letter) {
                      case '@' -> relation(depth - 1 - random.nextInt(2));
                      case '?' -> expand(pick(conditions), depth - 1);
                      default -> Character.toString(letter);
                    }));
    return text.toString();
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
