package org.deskfarm.examples;

import java.util.List;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Batch;
import org.deskfarm.api.BatchJob;
import org.deskfarm.api.Column;
import org.deskfarm.api.Combiner;
import org.deskfarm.api.CombinerField;
import org.deskfarm.api.DateField;
import org.deskfarm.api.DivisibleGroups;
import org.deskfarm.api.Emitter;
import org.deskfarm.api.Group;
import org.deskfarm.api.LongField;
import org.deskfarm.api.Longs;
import org.deskfarm.api.Output;
import org.deskfarm.api.PureMap;
import org.deskfarm.api.Serial;
import org.deskfarm.api.Summary;
import org.deskfarm.api.Total;
import org.deskfarm.api.Tuple;

/**
 * The nightly risk job. From claim transactions, it writes one line for each policy and loss year.
 *
 * <p>A claim's reserve is that of its latest transaction, by date and then by id, and the larger
 * one if a transaction was restated. Its incurred amount is all that was paid, plus that reserve.
 * An excess-of-loss layer is ceded from it.
 */
public final class RiskJob extends BatchJob implements Combiner, DivisibleGroups, PureMap {
  private static final long RETENTION_CENTS = 5_000_000;
  private static final long LAYER_CENTS = 95_000_000;
  private static final int POLICY_DIGITS = 10;

  private static final Column TXN_ID = Column.named("txn_id");
  private static final Serial POLICY_ID = Serial.of(Column.named("policy_id"), "P", POLICY_DIGITS);
  private static final Column CLAIM_ID = Column.named("claim_id");
  private static final Column LOSS_DATE = Column.named("loss_date");
  private static final Column TXN_DATE = Column.named("txn_date");
  private static final Column PAID_CENTS = Column.named("paid_cents");
  private static final Column RESERVE_CENTS = Column.named("reserve_cents");

  private final LongField policy = groupBy().longField();
  private final LongField lossYear = groupBy().longField();
  private final LongField claim = sortBy().longField();
  private final DateField date = value().dateField();
  private final LongField transaction = value().longField();
  private final LongField paid = value().longField();
  private final LongField reserve = value().longField();

  // A folded record is a claim's latest transaction, with all that was paid, and these of the rest.
  private final CombinerField earlier = combinerField();
  private final CombinerField earlierIdSum = combinerField();
  private final CombinerField paidWraps = combinerField();

  // The totals of the policy and year at hand.
  private final ExactSum totalPaid = new ExactSum("the sum of paid_cents");
  private final ExactSum totalReserve = new ExactSum("the sum of reserve_cents");
  private long claims;
  private long transactions;
  private long transactionIdSum;
  private long largestIncurred;
  private long ceded;

  private final ExactSum claimIncurred = new ExactSum("a claim's incurred amount");

  @Override
  public List<String> outputColumns() {
    return List.of(
        "policy_id",
        "loss_year",
        "claims",
        "transactions",
        "paid_cents",
        "reserve_cents",
        "largest_incurred_cents",
        "ceded_cents",
        "txn_id_sum");
  }

  @Override
  public void map(Batch rows, Emitter out) {
    out.records(rows.size())
        .set(policy, rows.getLongs(POLICY_ID))
        .set(lossYear, rows.getYears(LOSS_DATE))
        .set(claim, positive(rows, CLAIM_ID))
        .setEpochDays(date, rows.getEpochDays(TXN_DATE))
        .set(transaction, positive(rows, TXN_ID))
        .set(paid, rows.getLongs(PAID_CENTS))
        .set(reserve, rows.getLongs(RESERVE_CENTS))
        .emit();
  }

  @Override
  public void combine(Total total, Tuple next) {
    long sum = total.get(paid);
    total.set(
        paidWraps,
        total.get(paidWraps) + next.get(paidWraps) + ExactSum.wraps(sum, next.get(paid)));
    total.set(paid, sum + next.get(paid));
    total.set(earlier, total.get(earlier) + next.get(earlier) + 1);
    long earlierId = next.get(transaction);
    if (isLater(
        next.epochDay(date),
        earlierId,
        next.get(reserve),
        total.epochDay(date),
        total.get(transaction),
        total.get(reserve))) {
      earlierId = total.get(transaction);
      total.setEpochDay(date, next.epochDay(date));
      total.set(transaction, next.get(transaction));
      total.set(reserve, next.get(reserve));
    }
    total.set(earlierIdSum, total.get(earlierIdSum) + next.get(earlierIdSum) + earlierId);
  }

  @Override
  public void reduce(Group group, Output out) {
    total(group);
    writeTotals(group, out);
  }

  /** A busy policy is cut between claims, so each claim is whole in its segment. */
  @Override
  public void summarize(Group segment, Summary summary) {
    total(segment);
    summary.add(claims).add(transactions).add(transactionIdSum).add(largestIncurred).add(ceded);
    totalPaid.addTo(summary);
    totalReserve.addTo(summary);
  }

  @Override
  public void merge(Tuple key, List<Summary> summaries, Output out) {
    resetTotals();
    for (Summary summary : summaries) {
      claims += summary.nextLong();
      transactions += summary.nextLong();
      transactionIdSum += summary.nextLong();
      largestIncurred = Math.max(largestIncurred, summary.nextLong());
      ceded += summary.nextLong();
      totalPaid.addFrom(summary);
      totalReserve.addFrom(summary);
    }
    writeTotals(key, out);
  }

  private void total(Group group) {
    resetTotals();
    boolean more = group.next();
    while (more) {
      more = addClaim(group);
    }
  }

  private void resetTotals() {
    totalPaid.reset();
    totalReserve.reset();
    claims = 0;
    transactions = 0;
    transactionIdSum = 0;
    largestIncurred = Long.MIN_VALUE;
    ceded = 0;
  }

  /** Reads one claim's transactions, which come in any order. Returns whether a claim follows. */
  private boolean addClaim(Group group) {
    long claimId = group.get(claim);
    long latestDay = Long.MIN_VALUE;
    long latestId = 0;
    long latestReserve = 0;
    claimIncurred.reset();
    boolean more;
    do {
      long day = group.epochDay(date);
      long id = group.get(transaction);
      long reserved = group.get(reserve);
      if (isLater(day, id, reserved, latestDay, latestId, latestReserve)) {
        latestDay = day;
        latestId = id;
        latestReserve = reserved;
      }
      long cents = group.get(paid);
      claimIncurred.add(cents);
      totalPaid.add(cents);
      transactions++;
      transactionIdSum += id;
      if (group.get(earlier) != 0) {
        addEarlier(group);
      }
      more = group.next();
    } while (more && group.get(claim) == claimId);

    claimIncurred.add(latestReserve);
    totalReserve.add(latestReserve);
    long incurred = claimIncurred.value();
    largestIncurred = Math.max(largestIncurred, incurred);
    ceded += Math.min(Math.max(incurred, RETENTION_CENTS) - RETENTION_CENTS, LAYER_CENTS);
    claims++;
    return more;
  }

  private void addEarlier(Tuple folded) {
    transactions += folded.get(earlier);
    transactionIdSum += folded.get(earlierIdSum);
    claimIncurred.addWraps(folded.get(paidWraps));
    totalPaid.addWraps(folded.get(paidWraps));
  }

  /** Folding changes the order in which records arrive, so no tie may be left to that order. */
  private static boolean isLater(
      long day, long id, long reserve, long otherDay, long otherId, long otherReserve) {
    if (day != otherDay) {
      return day > otherDay;
    }
    return id != otherId ? id > otherId : reserve > otherReserve;
  }

  private void writeTotals(Tuple group, Output out) {
    out.append('P').appendPadded(group.get(policy), POLICY_DIGITS).comma();
    out.append(group.get(lossYear)).comma().append(claims).comma().append(transactions).comma();
    out.append(totalPaid.value()).comma().append(totalReserve.value()).comma();
    out.append(largestIncurred).comma().append(ceded).comma();
    out.appendUnsigned(transactionIdSum).endLine();
  }

  private static Longs positive(Batch rows, Column column) {
    Longs values = rows.getLongs(column);
    for (int row = 0; row < values.size(); row++) {
      if (values.get(row) <= 0) {
        throw new BadRecordException(column + " must be positive, not " + values.get(row));
      }
    }
    return values;
  }
}
