/**
 * One peer's deciding code: its session with the leader, its task slots, and what it fetches for
 * the shuffle.
 */
package org.deskfarm.core.node;
