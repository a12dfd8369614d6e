package org.deskfarm.sql.plan;

import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("slow")
class ActuarialQueriesTest {
  /** A third of the claims are on one policy. */
  @AutoClose
  private static final Twins TWINS =
      new Twins()
          .with(
              "/claims",
              """
              SELECT txn_id, claim_id, 'P' || if(claim_id % 3 = 0, 1, hash(claim_id) % 420) AS policy_id,
                DATE '2019-01-01' + (hash(claim_id + 1) % 2100)::INT AS loss_date,
                loss_date + (hash(txn_id) % 1400)::INT AS txn_date,
                ['motor', 'home', 'marine', 'liability'][claim_id % 4 + 1] AS line,
                ['north', 'south', NULL][claim_id // 7 % 3 + 1] AS region,
                (hash(-txn_id) % 3000000)::BIGINT - 9000 AS paid_cents,
                (hash(txn_id + 9999) % 900000)::BIGINT AS reserve_cents
              FROM (SELECT txn_id, (hash(txn_id * 7) % 600)::BIGINT AS claim_id FROM range(3000) t(txn_id))
              """)
          .with(
              "/policies",
              """
              SELECT 'P' || n AS policy_id, 'broker ' || n % 6 AS broker,
                DATE '2019-01-01' + (hash(n) % 2000)::INT AS inception,
                ((hash(-n) % 900000)::INT * 0.01 + 100)::DECIMAL(18, 2) AS premium,
                ['USD', 'GBP', 'CHF'][n % 3 + 1] AS currency, if(n > 30, 'P' || n // 3, NULL) AS renews
              FROM range(400) t(n)
              """)
          .with(
              "/rates",
              """
              SELECT ['USD', 'GBP'][n % 2 + 1] AS currency, DATE '2019-06-01' + 9 * n::INT AS day,
                (0.8 + (hash(n) % 4000)::INT * 0.0001)::DECIMAL(9, 4) AS rate
              FROM range(250) t(n)
              """);

  static Stream<Named<String>> statements() {
    return StatementFiles.named("actuarial.sql");
  }

  @ParameterizedTest
  @MethodSource("statements")
  void givesDuckDbsAnswer(String statement) {
    TWINS.assertEqual(statement);
  }
}
