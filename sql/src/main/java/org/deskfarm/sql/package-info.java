/**
 * All that loads DuckDB. Clients plan with it and workers run fragments in it, but no seat does.
 */
package org.deskfarm.sql;
