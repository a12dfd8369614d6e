/** A load test of the real coordinator, over sockets, with thousands of stand-in peers. */
package org.deskfarm.lab.crowd;
