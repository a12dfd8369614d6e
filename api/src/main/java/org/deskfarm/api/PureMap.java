package org.deskfarm.api;

/**
 * Implemented by a job whose map emits for each record what depends only on that record, its file's
 * name, the shipped files and the parameters. Each floor may then map the same input and keep only
 * its own keys, which spares the link between floors. If the floors' results differ, the job maps
 * its input once instead.
 */
public interface PureMap {}
