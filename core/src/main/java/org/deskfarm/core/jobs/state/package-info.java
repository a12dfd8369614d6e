/**
 * Replicated on every seat, and changed only by log records: jobs and their exactly-once ledgers.
 * This is enough for a right answer. The other packages of jobs affect only how long it takes.
 */
package org.deskfarm.core.jobs.state;
