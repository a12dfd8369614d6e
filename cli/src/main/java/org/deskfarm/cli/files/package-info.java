/** The commands that put, get, list, move and check stored files. */
package org.deskfarm.cli.files;
