/** Cutting, sealing and uploading files under a lease. */
package org.deskfarm.client.put;
