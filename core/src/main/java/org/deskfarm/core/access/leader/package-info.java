/** On the leader: screens requests, and has certificates issued. */
package org.deskfarm.core.access.leader;
