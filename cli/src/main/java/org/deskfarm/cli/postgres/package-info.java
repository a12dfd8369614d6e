/** PostgreSQL's protocol, version 3, for drivers and BI tools on this PC. It only reads. */
package org.deskfarm.cli.postgres;
