/** On the leader: what runs next, and where. */
package org.deskfarm.core.jobs.schedule;
