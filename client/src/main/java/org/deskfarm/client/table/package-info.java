/** Stored files as typed tables. */
package org.deskfarm.client.table;
