package org.deskfarm.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ClaimsTest {
  private static final long BYTES = 20_000_000;
  private static final int FILES = 4;
  private static final Pattern ROW =
      Pattern.compile(
          "\\G([1-9]\\d*),(P\\d{10}),([1-9]\\d*),(\\d{4}-\\d\\d-\\d\\d),\\d{4}-\\d\\d-\\d\\d,"
              + "(?:[a-z]+,){3}-?\\d+,\\d+,(\"(?:[^\"]|\"\")*\"|[^\",\n]*)\n");

  private record Transaction(String id, String policy, String claim, String loss, String note) {}

  @Test
  void hasTheShapeThatTheRiskJobIsMeasuredOn() throws IOException {
    List<Transaction> rows = new ArrayList<>();
    for (int file = 0; file < FILES; file++) {
      byte[] bytes = file(1, BYTES, file);
      assertThat((long) bytes.length).isBetween(BYTES / FILES - 250, BYTES / FILES);
      rows.addAll(parse(new String(bytes, UTF_8)));
    }
    double count = rows.size();
    int claims = count(rows, Transaction::claim).size();
    Map<String, Long> policies = count(rows, Transaction::policy);

    assertThat(count(rows, Transaction::id)).hasSameSizeAs(rows);
    assertThat(count(rows, row -> row.claim() + row.policy() + row.loss())).hasSize(claims);
    assertThat(BYTES / count).isBetween(110.0, 125.0);
    assertThat(count / claims).isBetween(4.8, 5.5);
    assertThat((double) claims / policies.size()).isBetween(3.8, 4.2);
    assertThat(Collections.max(policies.values()) / count).isBetween(0.008, 0.012);
    assertThat(rows.stream().filter(row -> row.note().startsWith("\"")).count() / count)
        .isBetween(0.09, 0.11);
    assertThat(rows).anyMatch(row -> row.note().contains("\n"));
  }

  @Test
  void theSeedDecidesTheBytes() throws IOException {
    assertThat(file(1, 100_000, 2))
        .isEqualTo(file(1, 100_000, 2))
        .isNotEqualTo(file(2, 100_000, 2));
  }

  @Test
  void aTinySizeGivesHeadersAlone() throws IOException {
    assertThat(new String(file(1, 10, 0), UTF_8)).isEqualTo(Claims.HEADER + "\n");
  }

  private static byte[] file(long seed, long bytes, int file) throws IOException {
    var out = new ByteArrayOutputStream();
    Claims.write(seed, bytes, file, FILES, out);
    return out.toByteArray();
  }

  private static List<Transaction> parse(String file) {
    assertThat(file).startsWith(Claims.HEADER + "\n");
    String body = file.substring(Claims.HEADER.length() + 1);
    List<Transaction> rows = new ArrayList<>();
    int end = 0;
    for (Matcher row = ROW.matcher(body); row.find(); end = row.end()) {
      rows.add(
          new Transaction(row.group(1), row.group(2), row.group(3), row.group(4), row.group(5)));
    }
    assertThat(end).isEqualTo(body.length());
    return rows;
  }

  private static Map<String, Long> count(
      List<Transaction> rows, Function<Transaction, String> key) {
    return rows.stream().collect(groupingBy(key, counting()));
  }
}
