/** Drives the Raft library on the loop. */
package org.deskfarm.core.quorum.raft;
