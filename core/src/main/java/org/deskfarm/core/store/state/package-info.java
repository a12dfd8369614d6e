/**
 * Replicated on every seat, and changed only by log records: names, manifests, leases, parity
 * groups and each object's holders.
 */
package org.deskfarm.core.store.state;
