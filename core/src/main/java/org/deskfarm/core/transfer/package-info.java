/** What a peer reads next and from whom, apart from the threads and sockets that do it. */
package org.deskfarm.core.transfer;
