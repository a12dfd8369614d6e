import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Scanner;
import org.apache.spark.sql.SparkSession;

/**
 * Spark SQL in one process, on a folder's Parquet files: so with no network, copies or encryption.
 * Runs each file that standard input names, and prints its seconds.
 */
public final class SparkQueries {
  private SparkQueries() {}

  public static void main(String[] args) throws IOException {
    int cores = Runtime.getRuntime().availableProcessors();
    SparkSession spark =
        SparkSession.builder()
            .master("local[" + cores + "]")
            .config("spark.driver.host", "127.0.0.1")
            .config("spark.ui.enabled", false)
            .config("spark.sql.shuffle.partitions", 2L * cores)
            .config("spark.sql.autoBroadcastJoinThreshold", "32MB")
            .config("spark.sql.join.preferSortMergeJoin", false)
            .getOrCreate();
    try (var files = Files.newDirectoryStream(Path.of(args[0]), "*.parquet")) {
      for (Path file : files) {
        spark
            .read()
            .parquet(file.toString())
            .createOrReplaceTempView(file.getFileName().toString().replace(".parquet", ""));
      }
    }
    for (var names = new Scanner(System.in, StandardCharsets.UTF_8); names.hasNextLine(); ) {
      String text = Files.readString(Path.of(names.nextLine()));
      long start = System.nanoTime();
      spark.sql(text).collectAsList();
      System.out.println((System.nanoTime() - start) / 1e9);
    }
    spark.stop();
  }
}
