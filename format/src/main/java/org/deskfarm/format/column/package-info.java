/** Bit-packed columns of numbers. */
package org.deskfarm.format.column;
