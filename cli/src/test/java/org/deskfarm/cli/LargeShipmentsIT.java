package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A packed environment reaches each PC once, however many jobs use it. */
final class LargeShipmentsIT {
  /** More than can be holders of one object. */
  private static final int PEERS = 11;

  /** More than the slots, so that a PC where a task has failed gets another. */
  private static final int TASKS = 5 * PEERS;

  private static final Pattern FETCH =
      Pattern.compile("(\\d+) came from a neighbour and (\\d+) from holders");

  /** No task ends until every PC has begun one. */
  private static final String SCRIPT =
      """
      cat >/dev/null
      peer=${PWD#*/peers/}
      touch "$1/${peer%%/*}"
      until [ "$(ls "$1" | wc -l)" = "$2" ]; do sleep 0.2; done
      sha256sum <model.bin | cut -d ' ' -f 1
      """;

  @TempDir Path folder;
  @AutoClose private Farm farm;
  private String digest;

  @Test
  void eachPcFetchesItOnceAndAgainOnlyIfItsCopyIsDamaged() throws Exception {
    byte[] model = new byte[17 << 20];
    new Random(1).nextBytes(model);
    digest = HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(model));
    Files.write(folder.resolve("model.bin"), model);
    Samples.text(folder.resolve("task.sh"), SCRIPT);
    farm = Farm.start(folder, PEERS);
    Files.write(
        folder.resolve("lines"), IntStream.range(0, TASKS).mapToObj("%d"::formatted).toList());
    farm.ok("put", "lines", "/lines");

    runEverywhere("first");
    List<Integer> first = fetches(1, 2);
    for (int peer = 0; peer < PEERS; peer++) {
      assertThat(first.get(peer)).isEqualTo(kept(peer).size());
    }
    assertThat(fetches(1)).as("chunks from neighbours").anyMatch(count -> count > 0);

    runEverywhere("second");
    assertThat(fetches(1, 2)).isEqualTo(first);

    // A PC that has since become a holder reads that copy instead.
    farm.awaitProtection();
    int fetcher = first.indexOf(1);
    long object = HexFormat.fromHexDigitsToLong(kept(fetcher).getFirst().getFileName().toString());
    int unlucky =
        IntStream.range(0, PEERS)
            .filter(peer -> !farm.holders(object).contains(peer))
            .max()
            .orElseThrow();
    Path chunk = kept(unlucky).getFirst();
    byte[] sound = Files.readAllBytes(chunk);
    OnOneFarm.flipABit(chunk);
    // Or its worker would still have what it unsealed.
    farm.peer(unlucky).crash();
    farm.launchAllAndAwaitPorts();
    runEverywhere("third");
    assertThat(Arrays.mismatch(Files.readAllBytes(chunk), sound)).isNegative();
  }

  private void runEverywhere(String job) throws Exception {
    Path begun = Files.createDirectory(folder.resolve(job));
    farm.ok(
        "stream",
        "--files=task.sh",
        "--files=model.bin",
        "--mapper=sh task.sh '%s' %d".formatted(begun, PEERS),
        "--lines-per-map=1",
        "--reducers=0",
        "--input=/lines",
        "--output=/" + job);
    assertThat(farm.lines("/" + job)).map(String::strip).hasSize(TASKS).containsOnly(digest);
  }

  /** How many chunks each PC has logged as fetched, in these groups of {@link #FETCH}. */
  private List<Integer> fetches(int... groups) throws Exception {
    var counts = new Integer[PEERS];
    for (int peer = 0; peer < PEERS; peer++) {
      counts[peer] =
          FETCH
              .matcher(Files.readString(folder.resolve("cluster/run/" + peer + "/log")))
              .results()
              .flatMapToInt(
                  line -> IntStream.of(groups).map(at -> Integer.parseInt(line.group(at))))
              .sum();
    }
    return List.of(counts);
  }

  private List<Path> kept(int peer) throws Exception {
    Path shipped = folder.resolve("cluster/peers/" + peer + "/store/shipped");
    try (Stream<Path> files = Files.exists(shipped) ? Files.list(shipped) : Stream.of()) {
      return files.toList();
    }
  }
}
