/** Finds the rows of a table that are totals of its other rows, by adding those up. */
package org.deskfarm.engine.input.infer.totals;
