/** Runs statements and fragments in DuckDB, through its C API. */
package org.deskfarm.sql.run;
