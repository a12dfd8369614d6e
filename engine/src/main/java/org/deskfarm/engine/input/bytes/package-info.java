/** A file's bytes, unpacked and converted to UTF-8. */
package org.deskfarm.engine.input.bytes;
