/** The stored form of declared tables: see docs/formats/declared-tables.md. */
package org.deskfarm.format.declared;
