/** Text for people at a terminal: tables, units, progress lines and causes of errors. */
package org.deskfarm.cli.text;
