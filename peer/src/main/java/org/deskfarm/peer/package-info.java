/** The program on each PC, which wires {@code core} to real disks, sockets and processes. */
package org.deskfarm.peer;
