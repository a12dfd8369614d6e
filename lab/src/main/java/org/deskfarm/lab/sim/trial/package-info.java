/**
 * The fault simulator: a whole cluster from one seed, with its faults and the checks of each
 * promise.
 */
package org.deskfarm.lab.sim.trial;
