package org.deskfarm.api;

import java.util.List;

/**
 * Implemented by a job that can reduce a group in segments, so that several PCs share a busy key.
 * For such a group, {@link #summarize} and {@link #merge} are called in place of {@link
 * Job#reduce}. The engine cuts any groups that it likes, or none, so both ways must write the same
 * lines.
 *
 * <p>A group is cut between two values of the job's first {@code sortBy} field. Records that are
 * equal in that field stay together.
 */
public interface DivisibleGroups extends IndependentKeys {
  /** Reads some consecutive records of a group, at least one, and notes what the merge needs. */
  void summarize(Group segment, Summary summary) throws Exception;

  /**
   * Writes a group's lines.
   *
   * @param key only the key's fields can be read from it
   * @param summaries of all the group's segments, in the order of their records; at least one
   */
  void merge(Tuple key, List<Summary> summaries, Output out) throws Exception;
}
