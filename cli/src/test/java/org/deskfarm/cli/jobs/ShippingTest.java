package org.deskfarm.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.format.wire.ShippedFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShippingTest {
  @TempDir Path folder;

  @Test
  void theParentOfALinkIsTheParentOfItsTarget() throws Exception {
    Path bin = Files.createSymbolicLink(folder.resolve("bin"), folders("v2/bin"));
    Files.writeString(folder.resolve("rates.csv"), "old");
    Files.writeString(folder.resolve("v2/rates.csv"), "new");
    Files.writeString(folders("v2/tables").resolve("life.csv"), "1");

    try (var shipping = new Shipping((_, _, _) -> OpenedFiles.getDefaultInstance())) {
      shipping.add(bin + "/../rates.csv", false);
      shipping.add(bin + "/../tables", false);
      shipping.add(bin + "/..", false);
      shipping.add(bin.toString(), false);

      assertThat(shipping.files())
          .extracting(ShippedFile::getName)
          .containsExactly("rates.csv", "tables", "v2", "bin");
      assertThat(Path.of(shipping.files().getFirst().getPath())).hasContent("new");
      try (var tables = new ZipFile(shipping.files().get(1).getPath())) {
        assertThat(tables.stream().map(ZipEntry::getName)).containsExactly("life.csv");
      }
    }
  }

  @Test
  void noCommandGetsAnotherCommandsScriptOfTheSameName() throws Exception {
    // The module's own file stands for a script in the current folder.
    Path script = Files.createFile(folders("map").resolve("pom.xml"));
    List<String> mapper = List.of(Path.of("").toAbsolutePath().relativize(script).toString());

    for (var other :
        List.of(List.of("./pom.xml"), List.of("sh", "pom.xml"), List.of("misspelt/pom.xml"))) {
      try (var shipping = new Shipping((_, _, _) -> OpenedFiles.getDefaultInstance())) {
        assertThat(shipping.forTask(mapper))
            .isEqualTo(shipping.forTask(mapper))
            .containsExactly("pom.xml");
        assertThatThrownBy(() -> shipping.forTask(other)).hasMessageContaining("rename one");
      }
    }
    try (var shipping = new Shipping((_, _, _) -> OpenedFiles.getDefaultInstance())) {
      assertThat(shipping.forTask(List.of("sh", "pom.xml"))).hasSize(2);
      assertThatThrownBy(() -> shipping.forTask(mapper)).hasMessageContaining("rename one");
    }
  }

  private Path folders(String path) throws Exception {
    return Files.createDirectories(folder.resolve(path));
  }
}
