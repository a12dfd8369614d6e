package org.deskfarm.core.jobs.leader;

import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.query.StoredColumns;

/** What the leader requires of a query that may call a Python function. */
final class FunctionCalls {
  private static final int MOST_SHARES = 100_000;

  private FunctionCalls() {}

  static void check(SubmitJob query) {
    Program program = query.getProgram();
    boolean calls = program.getPythonsCount() > 0;
    require(
        calls
            ? query.getShippedCount() == 1
                || (query.getShippedCount() == 2 && query.getShipped(1).getArchive())
            : query.getShippedCount() == 0,
        "a query ships only a function and its environment");
    require(
        program.getFunctionColumnsCount() > 0 == (calls && !query.getOutput().isEmpty()),
        "a function names its columns if its rows are stored, and only then");
    require(
        program.getShares() == 0
            || (calls
                && query.getInputsCount() == 0
                && program.getShares() > 0
                && program.getShares() <= MOST_SHARES),
        "a function's items come in up to " + MOST_SHARES + " shares, and with no table");
    try {
      var _ = StoredColumns.of(program.getFunctionColumnsList());
    } catch (IllegalArgumentException e) {
      throw new Refused(Reason.INVALID, String.valueOf(e.getMessage()));
    }
  }

  private static void require(boolean holds, String rule) {
    if (!holds) {
      throw new Refused(Reason.INVALID, rule);
    }
  }
}
