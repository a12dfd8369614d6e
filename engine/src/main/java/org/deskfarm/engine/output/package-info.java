/** Writes a task's part of a job's output as sealed chunks. */
package org.deskfarm.engine.output;
