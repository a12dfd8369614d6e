/** The read-only S3 endpoint on an analyst's own PC. */
package org.deskfarm.cli.gateway;
