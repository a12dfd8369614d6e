import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.deskfarm.examples.Claims;

/** {@code BYTES SEED K N FOLDER} writes every Nth file of the generated claims, from the Kth on. */
class ClaimFiles {
  void main(String[] args) throws IOException {
    long bytes = Long.parseLong(args[0]);
    int files = Claims.files(bytes);
    Path folder = Files.createDirectories(Path.of(args[4]));
    for (int file = Integer.parseInt(args[2]); file < files; file += Integer.parseInt(args[3])) {
      Path path = folder.resolve(file + ".csv");
      try (var out = new BufferedOutputStream(Files.newOutputStream(path))) {
        Claims.write(Long.parseLong(args[1]), bytes, file, files, out);
      }
    }
  }
}
