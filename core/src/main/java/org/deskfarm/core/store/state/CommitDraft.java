package org.deskfarm.core.store.state;

/**
 * What a commit would publish, for the leader to tag. It is no part of the catalogue.
 *
 * @param node its owner will also own any folder that has to be made on the way
 */
public record CommitDraft(String path, Inode node) {}
