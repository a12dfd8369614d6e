/**
 * The replicated state machine as a whole ({@code Coordinator}), and one term of leading it ({@code
 * Leader}), which hands each message to the sessions, the store or the jobs.
 */
package org.deskfarm.core.coordinator;
