/**
 * Replicated on every seat: the PCs that were caught computing wrongly, and what they worked on.
 */
package org.deskfarm.core.quarantine.state;
