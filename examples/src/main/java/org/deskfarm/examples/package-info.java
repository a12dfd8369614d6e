/** The risk job and other jobs, which are built on the public API alone. */
package org.deskfarm.examples;
