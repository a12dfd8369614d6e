/** Arithmetic in GF(256), for erasure coding. */
package org.deskfarm.format.parity;
