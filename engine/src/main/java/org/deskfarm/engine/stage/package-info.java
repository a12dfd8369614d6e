/** The tasks of a query's stages: fragments in DuckDB, and the blocks between them. */
package org.deskfarm.engine.stage;
