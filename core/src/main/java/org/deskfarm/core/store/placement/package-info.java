/** On the leader: which peers are here, what each object needs, and where its copies go. */
package org.deskfarm.core.store.placement;
