/** Turns a split's stored bytes into lines or rows. */
package org.deskfarm.engine.input.scan;
