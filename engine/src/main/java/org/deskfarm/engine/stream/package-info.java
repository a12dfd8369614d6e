/** Runs Hadoop Streaming scripts. */
package org.deskfarm.engine.stream;
