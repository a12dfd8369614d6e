/** Runs a Java job's map, combine and reduce, on a cluster or locally. */
package org.deskfarm.engine.job;
