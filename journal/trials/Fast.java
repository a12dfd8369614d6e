import de.siegmar.fastcsv.reader.*;

class Fast {
  static int date(String s) {
    return (int)
        java.time.LocalDate.of(
                Integer.parseInt(s, 0, 4, 10),
                Integer.parseInt(s, 5, 7, 10),
                Integer.parseInt(s, 8, 10, 10))
            .toEpochDay();
  }

  static void pass(byte[] b) throws Exception {
    try (var r =
        CsvReader.builder()
            .ofCsvRecord(
                new java.io.InputStreamReader(new java.io.ByteArrayInputStream(b), "UTF-8"))) {
      boolean h = true;
      for (var x : r) {
        if (h) {
          h = false;
          continue;
        }
        Bench.sum +=
            Long.parseLong(x.getField(0))
                + x.getField(1).length()
                + Long.parseLong(x.getField(2))
                + Integer.parseInt(x.getField(3), 0, 4, 10)
                + date(x.getField(4))
                + Long.parseLong(x.getField(8))
                + Long.parseLong(x.getField(9));
      }
    }
  }
}
