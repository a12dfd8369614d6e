/** All that is guessed about a file: its dialect, header, types, notes and totals. */
package org.deskfarm.engine.input.infer;
