/** Regular CSV rows stored by column, in a way that gives back the same bytes. */
package org.deskfarm.format.table;
