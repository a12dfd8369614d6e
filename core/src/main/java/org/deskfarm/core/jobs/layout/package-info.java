/** On the leader: how a job's input is cut into maps, and its keys into ranges and bands. */
package org.deskfarm.core.jobs.layout;
