/** Small facts that every module shares: object ids, key ranges and the number of copies. */
package org.deskfarm.format;
