/** A Parquet file's footer, pages and columns. */
package org.deskfarm.engine.input.parquet;
