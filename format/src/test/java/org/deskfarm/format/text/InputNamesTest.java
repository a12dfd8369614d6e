package org.deskfarm.format.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InputNamesTest {
  @ParameterizedTest
  @CsvSource({
    "claims.csv, INPUT",
    "part-00000, INPUT",
    "~draft.csv, INPUT",
    "thumbs.db.csv, INPUT",
    "_late claims.csv, HIDDEN",
    ".old, HIDDEN",
    "claims.csv.lnk, HIDDEN",
    "claims.csv.filepart, HIDDEN",
    "claims.csv._COPYING_, HIDDEN",
    "claims.csv~, HIDDEN",
    "claims.csv.bak, HIDDEN",
    "CLAIMS.BAK, HIDDEN",
    "claims.csv.orig, HIDDEN",
    "claims.csv.save, HIDDEN",
    "#claims.csv#, HIDDEN",
    "#1 claims.csv, INPUT",
    "claims.bak.csv, INPUT",
    "site=old.bak, INPUT",
    "_SUCCESS, LITTER",
    ".part-00000.crc, LITTER",
    "Thumbs.db, LITTER",
    "Desktop.ini, LITTER",
    "claims.csv:Zone.Identifier, LITTER",
    "~$claims.xlsx, LITTER",
    "__MACOSX, LITTER",
    "System Volume Information, LITTER"
  })
  void tellsDataFromWhatLiesBesideIt(String name, InputNames.Kind kind) {
    assertThat(InputNames.kindOf(name)).isEqualTo(kind);
  }

  @Test
  void onlyOneFinishedWriteOfEachFolderLeavesNoDoubt() {
    assertThat(
            InputNames.objectionToLeavingOut(
                List.of("/t/a/_started_1", "/t/a/_committed_1", "/t/b/_committed_2")))
        .isNull();
    for (String other : List.of("/t/a/_started_2", "/t/a/_committed_2", "/t/b/_started_1")) {
      assertThat(InputNames.objectionToLeavingOut(List.of("/t/a/_committed_1", other)))
          .contains("Databricks");
    }
  }

  @Test
  void numberedPartsAreDataAndHalfADownloadIsNot() {
    assertThat(List.of("0.part", "claims.17.part", "may.csv.20240501"))
        .allMatch(InputNames::isInput);
    assertThat(List.of("may.csv.part", "may.partial", "may.csv.6eF5b5da", "may.7z.download"))
        .noneMatch(InputNames::isInput);
  }
}
