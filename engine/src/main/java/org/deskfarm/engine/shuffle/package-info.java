/**
 * Sorted runs: partitioning, sorting and writing them in a map, and merging and checking them in a
 * reduce.
 */
package org.deskfarm.engine.shuffle;
