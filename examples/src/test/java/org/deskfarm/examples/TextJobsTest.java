package org.deskfarm.examples;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.deskfarm.engine.job.LocalJob;
import org.junit.jupiter.api.Test;

class TextJobsTest {
  @Test
  void countsWords() throws Exception {
    var result = LocalJob.of(WordCount.class).input("a.txt", "to be or not to be").run();
    assertThat(result.lines()).containsExactly("be\t2", "not\t1", "or\t1", "to\t2");
  }

  @Test
  void countsEachWordOnceAcrossMapsSpillsAndReducers() throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    StringBuilder text = new StringBuilder();
    Map<String, Integer> counts = new TreeMap<>();
    for (int i = 0; i < 100_000; i++) {
      String word = "naïve" + (random.nextInt(1 << 20) >> random.nextInt(20));
      text.append(word).append(i % 9 == 0 ? "\r\n" : " ");
      counts.merge(word, 1, Integer::sum);
    }
    LocalJob job = LocalJob.of(WordCount.class).input("a.txt", text.toString());
    List<String> lines = job.chunkSize(300_000).memory(300_000).reducers(5).run().lines();
    assertThat(lines.stream().sorted().toList())
        .isEqualTo(counts.entrySet().stream().map(e -> e.getKey() + "\t" + e.getValue()).toList());
  }

  @Test
  void sortsLines() throws Exception {
    List<String> lines = new ArrayList<>(List.of("", "", "same", "same"));
    new SplittableRandom(2).longs(5000).forEach(value -> lines.add(Long.toString(value, 36)));
    LocalJob job = LocalJob.of(SortLines.class).input("a.txt", String.join("\n", lines));
    assertThat(job.chunkSize(5000).run().lines()).isEqualTo(lines.stream().sorted().toList());
  }

  @Test
  void joinsTransactionsToBrokers() throws Exception {
    var result =
        LocalJob.of(BrokerJoin.class)
            .input("claims.csv", "txn_id,policy_id,paid_cents\n1,P1,10\n2,P2,20\n3,P1,-30\n")
            .input("brokers.csv", "policy_id,broker\nP1,\"Ash, Oak & Co\"\nP3,Elm\n")
            .reducers(2)
            .run();
    assertThat(result.lines())
        .containsExactlyInAnyOrder("1,P1,\"Ash, Oak & Co\",10", "3,P1,\"Ash, Oak & Co\",-30");
    assertThat(result.counters()).isEqualTo(Map.of("transactions without a broker", 1L));
  }
}
