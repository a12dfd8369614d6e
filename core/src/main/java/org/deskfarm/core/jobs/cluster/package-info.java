/** On the leader: what all jobs share, which is workers, attempts and links. */
package org.deskfarm.core.jobs.cluster;
