/** Keeps Java tasks that share a worker from seeing anything of each other. */
package org.deskfarm.engine.isolation;
