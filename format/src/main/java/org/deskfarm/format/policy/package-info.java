/** What the office's policy may say, for the leader that checks it and the PCs that follow it. */
package org.deskfarm.format.policy;
