/** The one stored object: framed, compressed, encrypted and checksummed. */
package org.deskfarm.format.object;
