/**
 * Who belongs to the cluster. {@code PrincipalRegistry} and {@code Changes} are replicated; {@code
 * Authorizer} runs in the leader, screens requests and has certificates issued.
 */
package org.deskfarm.core.access;
