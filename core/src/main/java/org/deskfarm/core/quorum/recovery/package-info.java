/** The administrator's side of starting a new epoch when most seats are gone for good. */
package org.deskfarm.core.quorum.recovery;
