/**
 * The replicated log as the rest of the coordinator sees it: records, barriers and seats' disks.
 */
package org.deskfarm.core.quorum.log;
