/** Where jobs' time goes: the leader's table of each phase, from what the PCs have measured. */
package org.deskfarm.core.jobs.time;
