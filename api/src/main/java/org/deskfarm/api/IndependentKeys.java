package org.deskfarm.api;

/**
 * Implemented by a job whose reducer carries nothing over from one group to the next, and writes
 * nothing in {@link Job#finishReduce}. It allows a large partition to be shared among several PCs.
 */
public interface IndependentKeys {}
