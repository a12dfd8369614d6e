/** A peer's stored objects: writing, scrubbing, and carrying out the leader's orders. */
package org.deskfarm.peer.disk;
