/**
 * What child processes need from the operating system: priority, confinement, pipes and clean-up.
 */
package org.deskfarm.engine.process;
