/** Which of the releases on a PC runs its peer. */
package org.deskfarm.peer.release;
