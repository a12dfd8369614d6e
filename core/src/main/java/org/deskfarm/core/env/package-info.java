/**
 * All that {@code core} knows of the world: a loop, a clock, randomness and links. The product and
 * the simulator each supply their own.
 */
package org.deskfarm.core.env;
