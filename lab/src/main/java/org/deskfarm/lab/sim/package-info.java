/** Virtual time, loops, networks and disks, for running {@code core} deterministically. */
package org.deskfarm.lab.sim;
