package org.deskfarm.core.store.tags;

import java.util.function.Consumer;
import org.deskfarm.format.wire.Reply;

/**
 * A request whose answer waits for tags.
 *
 * @param encourage tells the caller that the work is going forward
 * @param instead gives another answer, which tells of no commit
 */
public record PendingReply(Runnable answer, Runnable encourage, Consumer<Reply.Builder> instead) {}
