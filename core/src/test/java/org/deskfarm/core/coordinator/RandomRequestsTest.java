package org.deskfarm.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class RandomRequestsTest {
  @Test
  void noRequestHarmsALeaderWithASmallHeap() throws IOException, InterruptedException {
    Process leader =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + RandomRequests.HEAP_MEGABYTES + "m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                RandomRequests.class.getName(),
                "1",
                System.getProperty("seeds", "24"))
            .redirectErrorStream(true)
            .start();

    String said = new String(leader.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(leader.waitFor())
        .as("%s", said.substring(Math.max(0, said.lastIndexOf("seed "))))
        .isZero();
  }
}
