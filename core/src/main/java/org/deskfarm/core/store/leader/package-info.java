/** On the leader: the store's requests, and the wiring of placement, repair and tags. */
package org.deskfarm.core.store.leader;
