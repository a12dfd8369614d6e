package org.deskfarm.engine.process;

/** How many threads have or want a core at one moment, and how many wait for the disk. */
public record ThreadStates(int running, int onDisk) {}
