/** Scanning bytes and digits a word at a time. */
package org.deskfarm.format.scan;
