/**
 * The commands for trying deskfarm out: local clusters, generated data, the demo, audits and
 * simulations.
 */
package org.deskfarm.cli.lab;
