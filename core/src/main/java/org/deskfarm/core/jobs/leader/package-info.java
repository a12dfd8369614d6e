/** On the leader: admitting jobs, and answering requests about them. */
package org.deskfarm.core.jobs.leader;
