/** Columns' types and ranges, and how the schemas of files make that of one table. */
package org.deskfarm.format.schema;
