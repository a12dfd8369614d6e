/** On the leader: a job's key ranges and bands, who gathers them, and where their runs are. */
package org.deskfarm.core.jobs.shuffle;
