/**
 * Moves objects between processes: chained writes, reads that fall over to other holders, and sums
 * of parity.
 */
package org.deskfarm.transfer;
