package org.deskfarm.cli.command;

/** The value of an option that is typed with a unit, such as 22MB. */
public record Size(long bytes) {}
