/**
 * Checks the promises on real processes, from a record of what clients sent and got back while
 * peers failed.
 */
package org.deskfarm.lab.audit;
