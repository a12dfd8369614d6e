/** On the leader: the tags by which files outlive the catalogue. */
package org.deskfarm.core.store.tags;
