package org.deskfarm.lab.audit;

/** What a client asked of one {@link Shelf}. Puts and jobs have numbers that are never reused. */
sealed interface Call {
  record Put(String name, int put) implements Call {}

  record Get(String name) implements Call {}

  record ListNames() implements Call {}

  record Move(String from, String to) implements Call {}

  record Remove(String name) implements Call {}

  record Submit(int job, String input, String output, boolean replace) implements Call {}

  /** A job's end, which nobody asks for: it falls between the submit and the news of it. */
  record Finish(int job, String output, boolean committed) implements Call {}
}
