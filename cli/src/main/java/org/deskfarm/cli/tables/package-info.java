/** The commands that show stored files as typed tables. */
package org.deskfarm.cli.tables;
