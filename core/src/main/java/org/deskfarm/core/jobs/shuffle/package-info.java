/**
 * On the leader: how a job's runs get from its maps to its reduces. The scheduler sees only {@link
 * org.deskfarm.core.jobs.shuffle.RunExchange} and {@link org.deskfarm.core.jobs.shuffle.Homes}.
 */
package org.deskfarm.core.jobs.shuffle;
