/** The commands that submit, watch and explain jobs. */
package org.deskfarm.cli.jobs;
