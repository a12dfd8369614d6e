/** Whether an output counts, if the PC that made it may have lacked a tool. */
package org.deskfarm.core.jobs.doubts;
