package org.deskfarm.engine.input.scan;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import org.deskfarm.api.Column;
import org.deskfarm.api.Row;
import org.deskfarm.engine.input.infer.Inference;

/** Times what the risk job reads from each row of a claims file: pass by pass, from a cold JVM. */
final class ReadBenchmark {
  private static final Column TRANSACTION = Column.named("txn_id");
  private static final Column POLICY = Column.named("policy_id");
  private static final Column CLAIM = Column.named("claim_id");
  private static final Column LOSS_DATE = Column.named("loss_date");
  private static final Column DATE = Column.named("txn_date");
  private static final Column PAID = Column.named("paid_cents");
  private static final Column RESERVE = Column.named("reserve_cents");
  private static final int PASSES = 14;

  private ReadBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    Source file = Source.ofBytes(arguments[0], Files.readAllBytes(Path.of(arguments[0])));
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    for (int pass = 1; pass <= PASSES; pass++) {
      long start = threads.getCurrentThreadCpuTime();
      long sum = read(file);
      long nanos = threads.getCurrentThreadCpuTime() - start;
      System.out.printf("pass %d: %.0f MB/s, sum %d%n", pass, file.size() * 1e3 / nanos, sum);
    }
  }

  private static long read(Source file) throws IOException {
    long sum = 0;
    try (var row = Inference.rows(file, Records.DEFAULTS)) {
      while (row.next()) {
        sum += map(row);
      }
    }
    return sum;
  }

  private static long map(Row row) {
    return row.getLong(TRANSACTION)
        + row.getText(POLICY).length()
        + row.getLong(CLAIM)
        + row.getYear(LOSS_DATE)
        + row.getEpochDay(DATE)
        + row.getLong(PAID)
        + row.getLong(RESERVE);
  }
}
