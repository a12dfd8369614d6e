import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.Iterator;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapred.TextInputFormat;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.codegen.UnsafeRowWriter;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.types.StructType;
import scala.Tuple2;

/**
 * The risk job in Spark SQL, with one shuffle and hash aggregation. Given the input and a codec for
 * the output, it runs one job for each output folder named on standard input, and prints its time.
 * A name that ends in .parquet gets the parsed columns instead, unless it has them, and later jobs
 * read those. A line "INPUT OUTPUT" adds that input to a table of claims, and answers from the
 * table.
 */
public final class SparkRisk {
  private static final String COLUMNS =
      "policy LONG, year INT, claim LONG, ord LONG, paid LONG, reserve LONG";

  private static final String QUERY =
      """
      WITH claims AS (
        SELECT policy, year, count(*) AS transactions, sum(paid) AS paid,
          max_by(reserve, ord) AS reserve, sum(ord & %d) AS ids
        FROM (SELECT /*+ REPARTITION(policy, year) */ * FROM transactions)
        GROUP BY policy, year, claim)
      SELECT concat_ws(',', concat('P', lpad(policy, 10, '0')), year, count(*), sum(transactions),
        sum(paid), sum(reserve), max(paid + reserve),
        sum(least(greatest(paid + reserve - 5000000, 0), 95000000)), sum(ids))
      FROM claims GROUP BY policy, year
      """
          .formatted((1L << Transaction.ID_BITS) - 1);

  /** The table is bucketed as its query groups, so that no night shuffles the history. */
  private static final String FOLD =
"""
SELECT policy, year, claim, count(*) AS transactions, sum(paid) AS paid, max(ord) AS ord,
  max_by(reserve, ord) AS reserve, sum(ord & %d) AS ids
FROM (SELECT /*+ REPARTITION(policy, year) */ * FROM transactions)
GROUP BY policy, year, claim
"""
          .formatted((1L << Transaction.ID_BITS) - 1);

  private static final String FROM_TABLE =
"""
WITH claims AS (
  SELECT policy, year, sum(transactions) AS transactions, sum(paid) AS paid,
    max_by(reserve, ord) AS reserve, sum(ids) AS ids
  FROM kept GROUP BY policy, year, claim)
"""
          + QUERY.substring(QUERY.indexOf("SELECT concat_ws"));

  private SparkRisk() {}

  public static void main(String[] args) throws IOException {
    SparkSession spark = SparkSession.builder().getOrCreate();
    var outputs = new BufferedReader(new InputStreamReader(System.in));
    String parquet = null;
    for (String output; (output = outputs.readLine()) != null; ) {
      long submitted = System.nanoTime();
      String[] words = output.split(" ");
      var transactions =
          parquet == null
              ? parse(spark, words.length > 1 ? words[0] : args[0])
              : spark.read().parquet(parquet);
      if (words.length > 1) {
        transactions.createOrReplaceTempView("transactions");
        int buckets = Integer.parseInt(spark.conf().get("spark.sql.shuffle.partitions"));
        spark
            .sql(FOLD)
            .write()
            .mode("append")
            .bucketBy(buckets, "policy", "year")
            .option("path", "/kept")
            .saveAsTable("kept");
        spark.sql(FROM_TABLE).write().option("compression", args[1]).text(words[1]);
      } else if (output.endsWith(".parquet")) {
        // Fewer and larger files than the input has blocks.
        int files = 2 * spark.sparkContext().defaultParallelism();
        transactions.coalesce(files).write().mode("ignore").parquet(output);
        parquet = output;
      } else {
        transactions.createOrReplaceTempView("transactions");
        spark.sql(QUERY).write().option("compression", args[1]).text(output);
      }
      System.out.println((System.nanoTime() - submitted) / 1e9);
    }
    spark.stop();
  }

  private static Dataset<Row> parse(SparkSession spark, String input) {
    var rows =
        new JavaSparkContext(spark.sparkContext())
            .hadoopFile(input, TextInputFormat.class, LongWritable.class, Text.class)
            .mapPartitions(Rows::new);
    return spark.internalCreateDataFrame(rows.rdd(), StructType.fromDDL(COLUMNS), false);
  }

  /** Hands Spark one row in its own binary format, reused for every line. */
  private static final class Rows implements Iterator<InternalRow> {
    private final Iterator<Tuple2<LongWritable, Text>> lines;
    private final Transaction transaction = new Transaction();
    private final UnsafeRowWriter writer = new UnsafeRowWriter(6);
    private boolean parsed;

    Rows(Iterator<Tuple2<LongWritable, Text>> lines) {
      this.lines = lines;
      writer.resetRowWriter();
    }

    @Override
    public boolean hasNext() {
      while (!parsed && lines.hasNext()) {
        Text line = lines.next()._2();
        parsed = transaction.parse(line.getBytes(), line.getLength());
      }
      return parsed;
    }

    @Override
    public InternalRow next() {
      parsed = false;
      writer.write(0, transaction.policy);
      writer.write(1, transaction.lossYear);
      writer.write(2, transaction.claim);
      writer.write(3, transaction.order);
      writer.write(4, transaction.paid);
      writer.write(5, transaction.reserve);
      return writer.getRow();
    }
  }
}
