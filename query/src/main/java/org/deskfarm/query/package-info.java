/**
 * Cuts a query's plan into jobs. Like {@code core}, it owns no thread, file or clock, and it never
 * loads DuckDB, so a seat may run it.
 */
package org.deskfarm.query;
