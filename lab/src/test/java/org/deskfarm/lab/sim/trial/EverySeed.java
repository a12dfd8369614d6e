package org.deskfarm.lab.sim.trial;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plays a scripted story under several seeds, which vary its placements and timings. */
@Retention(RetentionPolicy.RUNTIME)
@ParameterizedTest
@ValueSource(longs = {1, 2, 3, 4, 5})
@interface EverySeed {}
