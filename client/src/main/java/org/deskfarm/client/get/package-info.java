/** Reading stored files back, with their checks. */
package org.deskfarm.client.get;
