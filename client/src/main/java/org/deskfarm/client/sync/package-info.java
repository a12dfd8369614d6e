/** Keeps a folder of the store in step with a local folder or a bucket. */
package org.deskfarm.client.sync;
