package org.deskfarm.core.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.TextOptions;
import org.junit.jupiter.api.Test;

class UnusedOptionsTest {
  @Test
  void anOptionMustReachAFileOrBeSettledByOne() {
    var job = TextOptions.newBuilder().setDecimalMark(",").setDateFormat("d.M.y").build();
    var plain = Manifest.getDefaultInstance();
    var latin = withOptions(TextOptions.newBuilder().setEncoding("latin1"));
    var points = withOptions(TextOptions.newBuilder().setDecimalMark("."));

    assertThat(UnusedOptions.find(job, List.of(latin).iterator())).isEqualTo("--decimal-mark");
    assertThat(UnusedOptions.find(job, List.of(latin, plain).iterator())).isNull();
    assertThat(UnusedOptions.find(job, List.of(latin, points).iterator())).isNull();
  }

  private static Manifest withOptions(TextOptions.Builder options) {
    return Manifest.newBuilder().setReading(options).build();
  }
}
