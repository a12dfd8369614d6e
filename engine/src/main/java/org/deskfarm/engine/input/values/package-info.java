/** Reads numbers, dates and times from their spellings. */
package org.deskfarm.engine.input.values;
