/** The blocks in which a query's rows pass between DuckDB, exchanges and intermediates. */
package org.deskfarm.sql.block;
