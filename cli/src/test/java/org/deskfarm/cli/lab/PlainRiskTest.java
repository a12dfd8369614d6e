package org.deskfarm.cli.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.deskfarm.cli.RiskOracle;
import org.deskfarm.client.Progress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PlainRiskTest {
  @Test
  void theDemosCheckAgreesWithDuckDb(@TempDir Path folder) throws Exception {
    ClaimFiles.write(folder, 3_000_000, 11, Progress.IGNORED);

    assertThat(PlainRisk.answer(folder)).isNotEmpty().isEqualTo(RiskOracle.answer(folder));
  }
}
