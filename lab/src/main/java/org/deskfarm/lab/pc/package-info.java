/**
 * The one model of a PC: its disk and tags, its ways of leaving, its transfers and its attempts,
 * around the product's own deciding code. A {@link org.deskfarm.lab.pc.World} says how long bytes
 * take, and a subclass of {@link org.deskfarm.lab.pc.AttemptSteps} what a task computes.
 */
package org.deskfarm.lab.pc;
