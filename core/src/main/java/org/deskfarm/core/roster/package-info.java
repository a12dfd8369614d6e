/**
 * Sessions and the failure detector. All of it is in the leader's memory, so heartbeats cost no log
 * writes.
 */
package org.deskfarm.core.roster;
