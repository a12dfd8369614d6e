package org.deskfarm.examples;

import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Column;
import org.deskfarm.api.Counter;
import org.deskfarm.api.CsvJob;
import org.deskfarm.api.Emitter;
import org.deskfarm.api.Group;
import org.deskfarm.api.IndependentKeys;
import org.deskfarm.api.LongField;
import org.deskfarm.api.Output;
import org.deskfarm.api.Row;
import org.deskfarm.api.Text;
import org.deskfarm.api.TextField;

/**
 * Joins claim transactions to a table of {@code policy_id,broker}, and writes {@code
 * txn_id,policy_id,broker,paid_cents}. Give both as input. Transactions whose policy is not in the
 * table are counted and left out.
 */
public final class BrokerJoin extends CsvJob implements IndependentKeys {
  private static final Column POLICY_ID = Column.named("policy_id");
  private static final Column BROKER = Column.named("broker");
  private static final Column TXN_ID = Column.named("txn_id");
  private static final Column PAID_CENTS = Column.named("paid_cents");

  // The table's row sorts first, so a policy's transactions can stream past it.
  private static final long TABLE = 0;
  private static final long TRANSACTIONS = 1;

  private final TextField policy = groupBy().textField();
  private final LongField side = sortBy().longField();
  private final TextField broker = value().textField();
  private final LongField transaction = value().longField();
  private final LongField paid = value().longField();

  private final Counter unmatched = counter("transactions without a broker");

  @Override
  public void map(Row row, Emitter out) {
    out.set(policy, row.getText(POLICY_ID));
    if (row.has(BROKER)) {
      out.set(side, TABLE).set(broker, row.getText(BROKER));
    } else {
      out.set(side, TRANSACTIONS)
          .set(transaction, row.getLong(TXN_ID))
          .set(paid, row.getLong(PAID_CENTS));
    }
    out.emit();
  }

  @Override
  public void reduce(Group group, Output out) {
    Text name = null;
    while (group.next()) {
      if (group.get(side) == TABLE) {
        if (name != null) {
          throw new BadRecordException("the table has two rows for this policy");
        }
        name = group.get(broker).copy();
      } else if (name == null) {
        unmatched.increment();
      } else {
        out.append(group.get(transaction)).comma().appendCsv(group.get(policy)).comma();
        out.appendCsv(name).comma().append(group.get(paid)).endLine();
      }
    }
  }
}
