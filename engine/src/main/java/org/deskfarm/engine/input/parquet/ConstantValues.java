package org.deskfarm.engine.input.parquet;

import org.deskfarm.api.Text;

/** A column that has one plain spelling in every row, or is null throughout if that is empty. */
public final class ConstantValues implements ParquetValues {
  private final byte[] spelling;
  private final Text text = new Text();

  public ConstantValues(byte[] spelling) {
    this.spelling = spelling;
  }

  @Override
  public int seek(long row) {
    return 0;
  }

  @Override
  public boolean isNull(int at) {
    return spelling.length == 0;
  }

  @Override
  public Text text(int at) {
    return text.wrap(spelling, 0, spelling.length);
  }

  @Override
  public long number(int at) {
    throw new IllegalStateException("it is only spelled");
  }

  @Override
  public boolean isScaledBy(int decimals) {
    return false;
  }
}
