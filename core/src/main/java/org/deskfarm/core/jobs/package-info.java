/**
 * Jobs, from submit to commit.
 *
 * <p><b>Replicated,</b> changed only by log records, and enough for a right answer: {@code
 * JobTable}, {@code Job}, {@code JobInput}, {@code Shuffle}, {@code Winners}, {@code JobHistory},
 * {@code KeptWork}, {@code WaitingJob}, {@code Counters} and {@code RetryBudget}. The two {@code
 * Legacy} classes replay the first release's records.
 *
 * <p><b>The leader's memory,</b> which affects only how long a job takes: all the rest. {@code
 * Scheduler} shares slots between jobs. Each job has a {@code JobExecution} for its attempts, a
 * {@code Planner} for locality and speculation, and a {@code MapOutputFeed} for each band. {@code
 * Trunk} paces the link between floors.
 */
package org.deskfarm.core.jobs;
