/** The files and archives that travel with a job. */
package org.deskfarm.engine.shipped;
