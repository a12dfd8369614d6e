/**
 * Carries attempts out: fetching input, gathering the shuffle, running a worker and storing the
 * output.
 */
package org.deskfarm.peer.tasks;
