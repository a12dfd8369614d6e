/** Turns a split's stored bytes into lines or CSV rows, and fields into numbers and dates. */
package org.deskfarm.engine.input;
