package org.deskfarm.format.text;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.List;
import java.util.Random;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.Quoting;
import org.deskfarm.format.wire.TextOptions;
import org.junit.jupiter.api.Test;

class OptionsInForceTest {
  private static final TextOptions SOME =
      TextOptions.newBuilder()
          .setDelimiter(";")
          .setSkipRows(1)
          .setEncoding("windows-1252")
          .setDateFormat("ddMMyy")
          .setDecimalMark(",")
          .addColumns("a")
          .setHasHeader(true)
          .setQuoting(Quoting.UNQUOTED)
          .setFirstYear(1950)
          .setShortRows(true)
          .addSkipPrefixes("#")
          .addDateColumns("a")
          .build();
  private static final TextOptions OTHERS =
      TextOptions.newBuilder()
          .setDelimiter("|")
          .setSkipRows(2)
          .setEncoding("IBM037")
          .setDateFormat("MMddyy")
          .setDecimalMark(".")
          .addColumns("b")
          .setQuoting(Quoting.BACKSLASH)
          .setFirstYear(1930)
          .addSkipPrefixes("Total")
          .addDateColumns("b")
          .build();

  @Test
  void aFileTakesAJobsWordsForMissingValuesBesideItsOwn() {
    var job = TextOptions.newBuilder().addNullWords("-999").addNullWords("NA").build();
    for (TextOptions saved : List.of(TextOptions.getDefaultInstance(), SOME)) {
      TextOptions own = saved.toBuilder().addNullWords("NA").addNullWords(".").build();
      assertThat(OptionsInForce.of(own, job).getNullWordsList())
          .containsExactlyInAnyOrder("NA", ".", "-999");
    }
  }

  @Test
  void anOptionMustHoldForSomeFileThatHasText() {
    var job = TextOptions.newBuilder().setDecimalMark(",").setDateFormat("d.M.y").build();
    var plain = Manifest.newBuilder().setSize(1).build();
    var empty = Manifest.getDefaultInstance();
    var latin = file(TextOptions.newBuilder().setEncoding("latin1").build());
    var points = file(TextOptions.newBuilder().setDecimalMark(".").build());
    var commas = file(TextOptions.newBuilder().setDecimalMark(",").build());

    assertThat(OptionsInForce.unused(job, List.of(latin, points, empty).iterator()))
        .startsWith("--decimal-mark would apply to no file");
    assertThat(OptionsInForce.unused(job, List.of(latin, plain).iterator())).isNull();
    assertThat(OptionsInForce.unused(job, List.of(latin, commas).iterator())).isNull();
    assertThat(OptionsInForce.unused(job, List.of(empty).iterator())).isNull();
  }

  @Test
  void anOptionThatIsAcceptedTakesEffect() {
    var random = new Random(1);
    int accepted = 0;
    for (int round = 0; round < 5_000; round++) {
      TextOptions asked = draw(random, 10);
      TextOptions own = draw(random, 3);
      if (OptionsInForce.unused(asked, List.of(file(own)).iterator()) == null) {
        accepted++;
        assertThat(OptionsInForce.of(own, asked).getAllFields().entrySet())
            .containsAll(asked.getAllFields().entrySet());
      }
    }
    assertThat(accepted).isBetween(1_000, 4_000);
  }

  /** Sets one option in so many. */
  private static TextOptions draw(Random random, int odds) {
    var options = TextOptions.newBuilder();
    for (FieldDescriptor field : SOME.getAllFields().keySet()) {
      if (random.nextInt(odds) == 0) {
        options.setField(field, (random.nextBoolean() ? SOME : OTHERS).getField(field));
      }
    }
    return options.build();
  }

  private static Manifest file(TextOptions options) {
    return Manifest.newBuilder().setSize(1).setReading(options).build();
  }
}
