/** Where PCs are, and how fast the links between those places are. */
package org.deskfarm.format.topology;
