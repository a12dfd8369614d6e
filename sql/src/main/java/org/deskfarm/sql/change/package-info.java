/** Statements that make, change or drop a declared table. Each change becomes one SELECT. */
package org.deskfarm.sql.change;
