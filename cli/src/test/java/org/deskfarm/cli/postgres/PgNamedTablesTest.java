package org.deskfarm.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PgNamedTablesTest {
  /** As psql, ODBC, JDBC, SQLAlchemy and R ask. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a.attname FROM pg_attribute a WHERE a.attrelid = '100000' AND NOT a.attisdropped",
        "select 1 from (((pg_class c inner join pg_namespace n on n.oid = c.relnamespace and"
            + " c.relname like '/t' ESCAPE '\\' and n.nspname like 'public') inner join"
            + " pg_attribute a on (not a.attisdropped) and a.attrelid = c.oid) inner join pg_type t"
            + " on t.oid = a.atttypid) left outer join pg_attrdef d on a.atthasdef",
        "SELECT * FROM (SELECT a.attnotnull OR t.typnotnull FROM pg_class c JOIN pg_attribute a ON"
            + " (a.attrelid=c.oid) LEFT JOIN pg_class dc ON (true) WHERE a.attnum > 0 AND c.relname"
            + " LIKE (CAST('/t' AS VARCHAR)) ESCAPE '\\') c WHERE true",
        "SELECT pg_attribute.attname FROM pg_class LEFT OUTER JOIN pg_attribute ON pg_class.oid ="
            + " pg_attribute.attrelid WHERE pg_class.relname IN ((CAST('/t' AS VARCHAR))::VARCHAR)",
        "SELECT min(n) FROM (SELECT attname AS n FROM pg_attribute JOIN (SELECT 1 FROM"
            + " pg_constraint) AS con ON true) AS attr GROUP BY n",
        "select a.attname from pg_attribute a, pg_class c, pg_tables t where a.attrelid = c.oid and"
            + " c.relname = tablename and tablename = '/t'",
        "SELECT * FROM standard.columns WHERE table_name = '/t'"
      })
  void aDriversQuestionNeedsNoOtherTablesColumns(String select) {
    assertThat(PgNamedTables.condition(select)).isPresent();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM standard.columns WHERE table_name <> '/t'",
        "SELECT * FROM standard.columns WHERE table_name NOT IN ('/t')",
        "SELECT * FROM standard.columns WHERE NOT table_name = '/t'",
        "SELECT * FROM standard.columns WHERE true AND table_name = '/t' OR column_name = 'a'",
        "SELECT table_name = '/t' FROM standard.columns",
        "SELECT * FROM standard.columns a JOIN standard.columns b USING (column_name) WHERE"
            + " a.table_name = '/t'",
        "SELECT * FROM standard.columns c LEFT JOIN standard.tables t ON c.table_name = '/t'",
        "SELECT * FROM standard.columns c, standard.tables t WHERE t.table_name = '/t'",
        "SELECT * FROM pg_attribute a, pg_class c WHERE c.relname = '/t'",
        "SELECT * FROM pg_attribute a LEFT JOIN pg_index i ON true",
        "SELECT * FROM pg_attribute a JOIN (SELECT count(*) FROM pg_index) i ON true"
      })
  void anyOtherNeedsAll(String select) {
    assertThat(PgNamedTables.condition(select)).isEmpty();
  }
}
