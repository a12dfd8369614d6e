/**
 * A user's connection to a cluster, and the calls on files, jobs and access that are made over it.
 */
package org.deskfarm.client;
