/** On the leader: the repair queue and its budgets, trimming, and checks of the peers' copies. */
package org.deskfarm.core.store.repair;
