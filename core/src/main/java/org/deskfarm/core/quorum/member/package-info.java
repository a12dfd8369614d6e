/**
 * Raft membership on ordinary peers. A seat is a voter and a standby is a learner. They move as PCs
 * come and go, and keepers hold sealed copies of the state for a recovery.
 */
package org.deskfarm.core.quorum.member;
