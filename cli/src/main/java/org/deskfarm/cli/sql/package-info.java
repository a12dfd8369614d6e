/** {@code deskfarm sql}. */
package org.deskfarm.cli.sql;
