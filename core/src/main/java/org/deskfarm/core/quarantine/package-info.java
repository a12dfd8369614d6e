/** The PCs that were caught computing wrongly, and the evidence that it takes. */
package org.deskfarm.core.quarantine;
