/** Writes blocks of rows as Parquet, in memory, so that no plain byte reaches a PC's disk. */
package org.deskfarm.engine.output.parquet;
