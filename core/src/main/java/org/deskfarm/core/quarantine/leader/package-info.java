/** On the leader: the evidence that puts a PC in quarantine. */
package org.deskfarm.core.quarantine.leader;
