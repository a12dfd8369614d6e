package org.deskfarm.client.put;

/** What a put does about a symbolic link that leads to something else in the same put. */
public enum Links {
  /** Its files would be stored twice, and a job would count them twice. */
  REFUSE,
  FOLLOW,
  SKIP
}
