package org.deskfarm.lab.sim.trial;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Plays a scripted story under several seeds, which vary its placements and timings. There are
 * five, or as many as {@code -Dseeds} says. {@code -Dtrace=7} plays only that seed, and prints its
 * trace.
 */
@Retention(RetentionPolicy.RUNTIME)
@ParameterizedTest
@MethodSource("org.deskfarm.lab.sim.trial.EverySeed$Source#seeds")
@interface EverySeed {
  final class Source {
    static final @Nullable Long TRACED = Long.getLong("trace");

    private Source() {}

    static LongStream seeds() {
      return TRACED == null
          ? LongStream.rangeClosed(1, Long.getLong("seeds", 5))
          : LongStream.of(TRACED);
    }
  }
}
