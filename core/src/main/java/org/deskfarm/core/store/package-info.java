/**
 * The file store's metadata.
 *
 * <p><b>Replicated:</b> {@code Catalogue} and what it holds, which is names, manifests, leases,
 * parity groups and each object's holders.
 *
 * <p><b>The leader's memory:</b> {@code StoreLeader} and what it holds, which is placement,
 * locating objects, reconciling disks and repair. Parity is Reed-Solomon erasure coding.
 */
package org.deskfarm.core.store;
