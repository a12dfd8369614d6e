package org.deskfarm.sql.change;

import org.deskfarm.format.declared.ClusterHashes;
import org.deskfarm.format.declared.TableNames;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.query.SqlText;
import org.deskfarm.query.SqlTypes;

/**
 * Keys that a table may never have again, as a query of their digests. It has the columns of {@link
 * ChangeColumns#OF_ERASED_KEYS}, and each key once.
 */
public record ErasedKeys(String query) {
  public static final ErasedKeys NONE =
      new ErasedKeys("SELECT 0::BIGINT AS hash, 0::BIGINT AS rest WHERE false");

  /** Those in a table's folder of them. */
  public static ErasedKeys storedIn(String folder) {
    return new ErasedKeys("SELECT hash, rest FROM " + SqlText.identifier(folder));
  }

  /** The values in a stored table's one column, as values of a table's key. */
  public static ErasedKeys listedIn(String path, ChangedTable table) {
    return new ErasedKeys(
        "SELECT DISTINCT %s AS hash, %s AS rest FROM (%s) WHERE key IS NOT NULL"
            .formatted(ClusterHashes.inSql("key"), ChangedTable.rest("key"), keys(path, table)));
  }

  /** A query of one such value that the key's type would change or refuse, if there is any. */
  public static String misfitIn(String path, ChangedTable table, SqlType listed) {
    return "SELECT listed FROM (%s) WHERE TRY_CAST(key AS %s) IS DISTINCT FROM listed LIMIT 1"
        .formatted(keys(path, table), SqlTypes.spell(listed));
  }

  private static String keys(String path, ChangedTable table) {
    return "SELECT listed, TRY_CAST(listed AS %s) AS key FROM %s AS request(listed)"
        .formatted(table.type(table.definition().getClusterKey()), SqlText.identifier(path));
  }

  public ErasedKeys and(ErasedKeys others) {
    return new ErasedKeys("(%s) UNION (%s)".formatted(query, others.query));
  }

  public ErasedKeys without(ErasedKeys others) {
    return new ErasedKeys("(%s) EXCEPT (%s)".formatted(query, others.query));
  }

  /** A query of their hashes. */
  public String hashes() {
    return "SELECT hash FROM (" + query + ")";
  }

  /** A query of the numbers of the parts that have a row of any, whether dead or alive. */
  public String partsIn(ChangedTable table) {
    return "SELECT DISTINCT %s >> %d FROM %s AS stored JOIN %s"
        .formatted(
            ChangedTable.position("stored"),
            TableNames.LINE_BITS,
            SqlText.identifier(table.nameWithDead()),
            matching(ChangedTable.column("stored", table.key().getName())));
  }

  /** What follows a JOIN, to give them the alias "erased". */
  String matching(String key) {
    return "(%s) AS erased ON erased.hash = %s AND erased.rest = %s"
        .formatted(query, ClusterHashes.inSql(key), ChangedTable.rest(key));
  }
}
