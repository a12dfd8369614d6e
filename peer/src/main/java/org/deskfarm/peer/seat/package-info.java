/** A seat's files: its Raft log, and the sealed copy of the catalogue. */
package org.deskfarm.peer.seat;
