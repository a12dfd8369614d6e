/** Replicated on every seat: who belongs to the cluster, and its policy. */
package org.deskfarm.core.access.state;
