/** Cutting text files into chunks at record ends, and what a reader needs to start at any chunk. */
package org.deskfarm.format.text;
