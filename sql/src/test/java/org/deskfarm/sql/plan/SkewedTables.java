package org.deskfarm.sql.plan;

/** Tables with NULLs in every column but the first, and a hot key. */
final class SkewedTables {
  private SkewedTables() {}

  /** /a and /b are large, /c is small, and /none is empty. */
  static Twins twins() {
    return new Twins()
        .with("/a", rows(1, 900))
        .with("/b", rows(2, 600))
        .with("/c", rows(3, 40))
        .with("/none", rows(4, 0));
  }

  private static String rows(int seed, int count) {
    return """
    SELECT id,
      if(hash(r, 1) % 17 = 0, NULL, if(hash(r, 2) % 16 = 0, 7, (hash(r, 3) % 400)::INT - 40)) k,
      if(hash(r, 4) % 50 = 0, NULL, (hash(r, 5) % 600)::BIGINT - 5) j,
      if(hash(r, 6) % 17 = 0, NULL, ((hash(r, 7) % 110000)::INT - 9999) * 0.01)::DECIMAL(12, 2) m,
      if(hash(r, 8) % 17 = 0, NULL,
        ['a', 'A', 'é', 'more than twelve bytes'][(hash(r, 9) % 4)::INT + 1] || hash(r, 10) % 9) s,
      if(hash(r, 11) % 17 = 0, NULL, DATE '2023-06-01' + (hash(r, 12) % 500)::INT) d
    FROM (SELECT id, id * 10 + SEED r FROM range(COUNT) t(id))
    """
        .replaceAll("hash\\(r, (\\d+)\\)", "hash(r * 100 + $1)")
        .replace("SEED", "" + seed)
        .replace("COUNT", "" + count);
  }
}
