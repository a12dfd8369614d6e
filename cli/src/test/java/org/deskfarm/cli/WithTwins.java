package org.deskfarm.cli;

import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test on the class's cluster a plain DuckDB of its own beside it. */
abstract class WithTwins extends OnOneFarm {
  SqlTwins twins;

  @BeforeEach
  void openTwins() throws SQLException {
    twins = new SqlTwins(farm, folder);
  }

  @AfterEach
  void closeTwins() throws SQLException {
    twins.close();
  }
}
