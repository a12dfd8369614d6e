/** Bringing back, from their tags, files that no copy of the catalogue has. */
package org.deskfarm.client.salvage;
