/** Watches for the PC's owner, and runs the peer only while they are away. */
package org.deskfarm.peer.owner;
