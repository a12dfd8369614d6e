/** Turns rows into the typed blocks that a query reads. */
package org.deskfarm.engine.input.feed;
