/** Finding the leader, and calling it until it answers. */
package org.deskfarm.core.quorum.client;
