/** Copies the store to a folder as it is stored, and from there into a new cluster. */
package org.deskfarm.client.backup;
