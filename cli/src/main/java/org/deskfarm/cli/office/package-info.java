/** The commands that set up and run an office: peers, users, status and recovery. */
package org.deskfarm.cli.office;
