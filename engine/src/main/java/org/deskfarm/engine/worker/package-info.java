/** The child JVMs that run tasks, and the peer's end of them. */
package org.deskfarm.engine.worker;
