/** The dashboard's web server, and the metrics for Prometheus. */
package org.deskfarm.cli.dashboard;
