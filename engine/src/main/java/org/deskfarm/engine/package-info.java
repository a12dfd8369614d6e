/**
 * What every task has, whatever its kind: a context for progress and counters, and a way to fail.
 */
package org.deskfarm.engine;
