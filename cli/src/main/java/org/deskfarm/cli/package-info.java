/**
 * The entry point of the {@code deskfarm} command, and the rehearsal that trains its start-up
 * cache.
 */
package org.deskfarm.cli;
