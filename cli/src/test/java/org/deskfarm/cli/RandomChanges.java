package org.deskfarm.cli;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Draws statements that change a table of {@link #COLUMNS}. Some of them are bound to fail. */
final class RandomChanges {
  static final String COLUMNS =
      """
      id BIGINT NOT NULL, policy VARCHAR, paid DECIMAL(12,2), "the day" DATE, note VARCHAR, rate DOUBLE,
      seen TIMESTAMP, shut BOOLEAN, n INTEGER\
      """;

  private static final List<String> NAMES =
      List.of("id", "policy", "paid", "\"the day\"", "note", "rate", "seen", "shut", "n");

  private final Random random;
  private final String table;
  private final int rows;
  private final boolean breaksLines;

  /**
   * @param rows about how many the table has
   */
  RandomChanges(long seed, String path, int rows, boolean breaksLines) {
    random = new Random(seed);
    table = "'" + path + "'";
    this.rows = rows;
    this.breaksLines = breaksLines;
  }

  /** A query of so many rows, with ids from one on. */
  String rows(long from, long count) {
    return "SELECT %s FROM range(%d, %d) r(i)"
        .formatted(
            IntStream.range(0, NAMES.size())
                .mapToObj(
                    place -> (place == 0 ? "i" : value(place, "i")) + " AS " + NAMES.get(place))
                .collect(joining(", ")),
            from,
            from + count);
  }

  String next() {
    return switch (random.nextInt(13)) {
      case 0 -> "INSERT INTO %s %s".formatted(table, someRows());
      case 1 ->
          "insert into %s (n, ID, note) VALUES ('7', %d, 2.50), (2.5, %d, 'it''s'), (DEFAULT, %s, 1);"
              .formatted(table, id(), id(), pick("NULL", "'x'", "5", "6", "7", "8"));
      case 2 ->
          "WITH more AS (%s) INSERT INTO %s BY NAME SELECT note, id, paid FROM more"
              .formatted(someRows(), table);
      case 3 ->
          "INSERT INTO %1$s FROM %1$s t WHERE id %% 50 = 1 AND %2$s"
              .formatted(table, condition("t"));
      case 4, 5 ->
          "DELETE FROM %s AS t /* a /* nested */ -- comment */ WHERE %s AND %s"
              .formatted(table, few("t"), condition("t"));
      case 6 -> "DELETE FROM %s t USING (%s) s WHERE t.id = s.id // 2".formatted(table, someRows());
      case 7, 8 ->
          "UPDATE %s t SET %s WHERE %s AND %s -- the end"
              .formatted(table, assignments("t"), few("t"), condition("t"));
      case 9 ->
          "UPDATE %s AS t SET %s FROM (%s) s WHERE s.id = t.id"
              .formatted(table, assignments("s"), someRows());
      default -> merge();
    };
  }

  private String merge() {
    List<String> clauses = new ArrayList<>();
    for (int left = random.nextInt(3); left > 0; left--) {
      clauses.add(
          "WHEN MATCHED %s THEN %s"
              .formatted(
                  left > 1 || random.nextBoolean() ? "AND " + condition(pick("s", "t")) : "",
                  pick(
                      "DELETE",
                      "DO NOTHING",
                      "UPDATE",
                      "UPDATE BY NAME",
                      "UPDATE SET " + assignments("s"),
                      "UPDATE SET " + assignments("t"))));
    }
    for (int left = clauses.isEmpty() ? 1 : random.nextInt(3); left > 0; left--) {
      clauses.add(
          "WHEN NOT MATCHED %s THEN %s"
              .formatted(
                  left > 1 || random.nextBoolean() ? "AND " + condition("s") : "",
                  pick(
                      "INSERT",
                      "INSERT *",
                      "INSERT BY NAME",
                      "DO NOTHING",
                      "INSERT (id, paid) VALUES (s.id, paid * 2)")));
    }
    if (random.nextInt(4) == 0) {
      clauses.add(
          "WHEN NOT MATCHED BY SOURCE AND %s THEN %s"
              .formatted(few("t"), pick("DELETE", "UPDATE SET " + assignments("t"))));
    }
    if (random.nextInt(6) == 0) {
      clauses.addFirst(
          "WHEN %s MATCHED AND s.id %% 700 = 0 THEN ERROR 'unlucky'".formatted(pick("", "NOT")));
    }
    String source = someRows();
    return "MERGE INTO %s t USING (%s) AS s %s %s"
        .formatted(
            table,
            random.nextInt(8) == 0 ? source + " UNION ALL " + source : source,
            pick("USING (id)", "ON t.id = s.id", "ON s.id = t.id AND t.n IS DISTINCT FROM s.n"),
            String.join(" ", clauses));
  }

  private String someRows() {
    return rows(id(), 1 + random.nextInt(rows / 30));
  }

  private long id() {
    return random.nextInt(rows + rows / 4);
  }

  private String assignments(String alias) {
    List<Integer> places = new ArrayList<>(IntStream.range(1, NAMES.size()).boxed().toList());
    Collections.shuffle(places, random);
    String set =
        places.stream()
            .limit(1 + random.nextInt(3))
            .map(
                place ->
                    NAMES.get(place)
                        + " = "
                        + pick(
                            value(place, alias + ".id"),
                            value(place, alias + ".id"),
                            alias + "." + NAMES.get(place),
                            "DEFAULT"))
            .collect(joining(", "));
    return set
        + (random.nextInt(6) == 0
            ? ", id = " + pick("t.id + " + rows, "nullif(t.id, t.id - t.id % 200)")
            : "");
  }

  private String few(String alias) {
    long from = id();
    return pick(
            "#.id % 23 = " + random.nextInt(23),
            "#.id BETWEEN %d AND %d".formatted(from, from + random.nextInt(rows / 6)),
            "#.id = " + from,
            "#.policy = 'P%07d'".formatted(random.nextInt(997)),
            "#.id IN (SELECT max(id) FROM %s GROUP BY policy)".formatted(table))
        .replace("#", alias);
  }

  private String condition(String alias) {
    return pick(
            "true",
            "#.paid > 100",
            "#.shut",
            "#.n IS DISTINCT FROM 3",
            "CASE WHEN #.shut THEN #.n > 2 ELSE #.note IS NOT NULL END",
            "#.\"the day\" < DATE '2021-06-01'",
            "(#.note = '' OR #.rate < 0.5)")
        .replace("#", alias);
  }

  private String value(int place, String seed) {
    String drawn = "(hash(%s, %d) %% 1000000)::BIGINT".formatted(seed, random.nextInt(1000));
    String value =
        switch (place) {
          case 1 -> "printf('P%07d', # % 997)";
          case 2 -> "(# - 20000) * 0.01";
          case 3 -> "DATE '2020-01-01' + (# % 900)::INTEGER";
          case 4 ->
              "['', NULL, 'a, \"b\"', 'zoë ' || #, 'Total', %s][1 + # %% 8]"
                  .formatted(
                      breaksLines
                          ? "'a' || chr(10) || 'b', 'c' || chr(13), chr(13) || chr(10) || chr(13)"
                          : "' ', 'NULL', 'x'");
          case 5 -> "# / 1e6";
          case 6 -> "TIMESTAMP '2024-01-01' + to_seconds(#)";
          case 7 -> "# % 3 = 0";
          default -> "# % 7";
        };
    return (random.nextBoolean() ? value : "CASE WHEN # % 11 > 0 THEN " + value + " END")
        .replace("#", drawn);
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
