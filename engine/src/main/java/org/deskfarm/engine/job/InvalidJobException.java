package org.deskfarm.engine.job;

import org.jspecify.annotations.Nullable;

/** A job's class can't be found, constructed or set up. The message is for the job's author. */
public final class InvalidJobException extends Exception {
  private static final long serialVersionUID = 1;

  InvalidJobException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
