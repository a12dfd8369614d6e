package org.deskfarm.lab.office;

/** What a modelled job can be waiting for. */
public enum Bottleneck {
  CORES("cores"),
  DISKS("disks"),
  SWITCHES("ports and uplinks"),
  TRUNK("the trunk"),
  ABSENT_PCS("PCs that are away"),
  ROOM("room on the disks");

  public final String words;

  Bottleneck(String words) {
    this.words = words;
  }
}
