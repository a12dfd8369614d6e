package org.deskfarm.examples;

import org.deskfarm.api.Emitter;
import org.deskfarm.api.IndependentKeys;
import org.deskfarm.api.Line;
import org.deskfarm.api.LineJob;
import org.deskfarm.api.PureMap;
import org.deskfarm.api.TextField;

/**
 * Sorts lines by their bytes, within each part file; with one reducer, the whole output is in
 * order. It needs no reduce of its own, because the default writes every record.
 */
public final class SortLines extends LineJob implements IndependentKeys, PureMap {
  private final TextField text = groupBy().textField();

  @Override
  public void map(Line line, Emitter out) {
    out.set(text, line.text()).emit();
  }
}
