package org.deskfarm.cli.lab;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The risk job's answer, worked out the obvious way in one thread. It shares no code with the job
 * or the engine, not even the CSV parser, so that it can check them.
 */
final class PlainRisk {
  private static final long RETENTION_CENTS = 5_000_000;
  private static final long LAYER_CENTS = 95_000_000;

  private PlainRisk() {}

  /** The lines that the job should give for the files in a folder, sorted. */
  static List<String> answer(Path folder) throws IOException {
    Map<Long, Claim> claims = new HashMap<>();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.toList()) {
        try (CsvReader<NamedCsvRecord> rows = CsvReader.builder().ofNamedCsvRecord(file)) {
          for (NamedCsvRecord row : rows) {
            claims.computeIfAbsent(number(row, "claim_id"), _ -> new Claim(row)).add(row);
          }
        }
      }
    }
    Map<String, PolicyYear> years = new HashMap<>();
    for (Claim claim : claims.values()) {
      years.merge(claim.policyAndYear, claim.alone(), PolicyYear::plus);
    }
    return years.entrySet().stream()
        .map(year -> year.getKey() + "," + year.getValue())
        .sorted()
        .toList();
  }

  private static long number(NamedCsvRecord row, String column) {
    return Long.parseLong(row.getField(column));
  }

  private static final class Claim {
    final String policyAndYear;
    long transactions;
    long paid;
    long reserve;
    long idSum;
    long latestDay = Long.MIN_VALUE;
    long latestId;

    Claim(NamedCsvRecord row) {
      policyAndYear = row.getField("policy_id") + "," + row.getField("loss_date").substring(0, 4);
    }

    void add(NamedCsvRecord row) {
      long id = number(row, "txn_id");
      long day = LocalDate.parse(row.getField("txn_date")).toEpochDay();
      transactions++;
      paid += number(row, "paid_cents");
      idSum += id;
      long reserved = number(row, "reserve_cents");
      if (Arrays.compare(new long[] {day, id, reserved}, new long[] {latestDay, latestId, reserve})
          > 0) {
        latestDay = day;
        latestId = id;
        reserve = reserved;
      }
    }

    PolicyYear alone() {
      long incurred = paid + reserve;
      long ceded = Math.clamp(incurred - RETENTION_CENTS, 0, LAYER_CENTS);
      return new PolicyYear(1, transactions, paid, reserve, incurred, ceded, idSum);
    }
  }

  private record PolicyYear(
      long claims,
      long transactions,
      long paid,
      long reserve,
      long largest,
      long ceded,
      long idSum) {
    PolicyYear plus(PolicyYear other) {
      return new PolicyYear(
          claims + other.claims,
          transactions + other.transactions,
          paid + other.paid,
          reserve + other.reserve,
          Math.max(largest, other.largest),
          ceded + other.ceded,
          idSum + other.idSum);
    }

    @Override
    public String toString() {
      return claims
          + ","
          + transactions
          + ","
          + paid
          + ","
          + reserve
          + ","
          + largest
          + ","
          + ceded
          + ","
          + Long.toUnsignedString(idSum);
    }
  }
}
