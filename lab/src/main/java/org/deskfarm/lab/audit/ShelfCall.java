package org.deskfarm.lab.audit;

/** What a client asked of one {@link Shelf}. Puts and jobs have numbers that are never reused. */
sealed interface ShelfCall {
  record Put(String name, int put) implements ShelfCall {}

  record Get(String name) implements ShelfCall {}

  record ListNames() implements ShelfCall {}

  record Move(String from, String to) implements ShelfCall {}

  record Remove(String name) implements ShelfCall {}

  record Submit(int job, String input, String output, boolean replace) implements ShelfCall {}

  /** A job's end, which nobody asks for: it falls between the submit and the news of it. */
  record Finish(int job, String output, boolean committed) implements ShelfCall {}
}
