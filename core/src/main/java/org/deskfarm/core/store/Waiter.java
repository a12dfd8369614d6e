package org.deskfarm.core.store;

/**
 * A request whose answer waits for tags.
 *
 * @param encourage tells the caller that the work is going forward
 */
public record Waiter(Runnable answer, Runnable encourage) {}
