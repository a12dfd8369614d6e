/** Blocks of rows as an Apache Arrow stream. */
package org.deskfarm.sql.arrow;
