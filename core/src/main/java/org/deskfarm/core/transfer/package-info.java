/**
 * The choices that a transfer makes: whom to ask, how long to wait, and what to do when a peer
 * fails. The {@code transfer} module carries them out on threads and sockets, and the simulators in
 * virtual time. Unlike the rest of core, these classes may be called from several threads.
 */
package org.deskfarm.core.transfer;
