/**
 * Raft on ordinary peers. A seat is a voter and a standby is a learner. This package drives the
 * Raft library, moves the membership as PCs come and go, finds the leader, and keeps sealed copies
 * of the state for a recovery.
 */
package org.deskfarm.core.seats;
