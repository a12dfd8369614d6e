/** Runs a small query with no job: this PC cuts it, and sends its tasks straight to peers. */
package org.deskfarm.client.direct;
