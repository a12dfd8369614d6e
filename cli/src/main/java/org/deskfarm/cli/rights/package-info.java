/** The commands that say who may read and write what, and who did. */
package org.deskfarm.cli.rights;
