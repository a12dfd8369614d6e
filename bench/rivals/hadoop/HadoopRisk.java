import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.Writable;
import org.apache.hadoop.io.WritableComparable;
import org.apache.hadoop.io.WritableComparator;
import org.apache.hadoop.io.WritableUtils;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Partitioner;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.util.Tool;
import org.apache.hadoop.util.ToolRunner;

/** The risk job in Hadoop MapReduce: binary keys, raw comparators and a secondary sort. */
public final class HadoopRisk extends Configured implements Tool {
  private static final int YEAR = 8;
  private static final int CLAIM = 10;
  private static final int ORDER = 18;
  private static final int KEY_BYTES = 26;

  public static void main(String[] args) throws Exception {
    System.exit(ToolRunner.run(new HadoopRisk(), args));
  }

  @Override
  public int run(String[] args) throws Exception {
    Job job = Job.getInstance(getConf());
    job.setMapperClass(Parse.class);
    job.setMapOutputKeyClass(Key.class);
    job.setMapOutputValueClass(Amounts.class);
    job.setPartitionerClass(ByPolicyYear.class);
    job.setSortComparatorClass(WholeKey.class);
    job.setGroupingComparatorClass(PolicyYear.class);
    job.setReducerClass(Total.class);
    FileInputFormat.addInputPath(job, new Path(args[0]));
    FileOutputFormat.setOutputPath(job, new Path(args[1]));
    return job.waitForCompletion(false) ? 0 : 1;
  }

  /** Policy, loss year, claim, and the transaction's place in time, all big-endian. */
  public static final class Key implements WritableComparable<Key> {
    final ByteBuffer bytes = ByteBuffer.allocate(KEY_BYTES);

    @Override
    public void write(DataOutput out) throws IOException {
      out.write(bytes.array());
    }

    @Override
    public void readFields(DataInput in) throws IOException {
      in.readFully(bytes.array());
    }

    @Override
    public int compareTo(Key other) {
      return Arrays.compareUnsigned(bytes.array(), other.bytes.array());
    }
  }

  public static final class Amounts implements Writable {
    long paid;
    long reserve;

    @Override
    public void write(DataOutput out) throws IOException {
      WritableUtils.writeVLong(out, paid);
      WritableUtils.writeVLong(out, reserve);
    }

    @Override
    public void readFields(DataInput in) throws IOException {
      paid = WritableUtils.readVLong(in);
      reserve = WritableUtils.readVLong(in);
    }
  }

  public static final class WholeKey extends WritableComparator {
    @Override
    public int compare(byte[] a, int aFrom, int aLength, byte[] b, int bFrom, int bLength) {
      return compareBytes(a, aFrom, KEY_BYTES, b, bFrom, KEY_BYTES);
    }
  }

  public static final class PolicyYear extends WritableComparator {
    @Override
    public int compare(byte[] a, int aFrom, int aLength, byte[] b, int bFrom, int bLength) {
      return compareBytes(a, aFrom, CLAIM, b, bFrom, CLAIM);
    }
  }

  public static final class ByPolicyYear extends Partitioner<Key, Amounts> {
    @Override
    public int getPartition(Key key, Amounts amounts, int partitions) {
      long mixed = (key.bytes.getLong(0) * 10_000 + key.bytes.getShort(YEAR)) * 0x9e3779b97f4a7c15L;
      return (int) (mixed >>> 33) % partitions;
    }
  }

  public static final class Parse extends Mapper<LongWritable, Text, Key, Amounts> {
    private final Transaction transaction = new Transaction();
    private final Key key = new Key();
    private final Amounts amounts = new Amounts();

    @Override
    protected void map(LongWritable offset, Text line, Context context)
        throws IOException, InterruptedException {
      if (transaction.parse(line.getBytes(), line.getLength())) {
        key.bytes.putLong(0, transaction.policy).putShort(YEAR, (short) transaction.lossYear);
        key.bytes.putLong(CLAIM, transaction.claim).putLong(ORDER, transaction.order);
        amounts.paid = transaction.paid;
        amounts.reserve = transaction.reserve;
        context.write(key, amounts);
      }
    }
  }

  public static final class Total extends Reducer<Key, Amounts, Text, NullWritable> {
    private final Text text = new Text();
    private long claims;
    private long paid;
    private long reserve;
    private long largest;
    private long ceded;

    @Override
    protected void reduce(Key key, Iterable<Amounts> values, Context context)
        throws IOException, InterruptedException {
      String policy = Long.toString(10_000_000_000L + key.bytes.getLong(0));
      var line = new StringBuilder("P").append(policy, 1, policy.length());
      line.append(',').append(key.bytes.getShort(YEAR));
      claims = paid = reserve = ceded = 0;
      largest = Long.MIN_VALUE;
      long claim = key.bytes.getLong(CLAIM);
      long claimPaid = 0;
      long claimReserve = 0;
      long transactions = 0;
      long ids = 0;
      for (Amounts amounts : values) {
        if (key.bytes.getLong(CLAIM) != claim) {
          addClaim(claimPaid, claimReserve);
          claim = key.bytes.getLong(CLAIM);
          claimPaid = 0;
        }
        claimPaid += amounts.paid;
        claimReserve = amounts.reserve;
        transactions++;
        ids += key.bytes.getLong(ORDER) & ((1L << Transaction.ID_BITS) - 1);
      }
      addClaim(claimPaid, claimReserve);
      for (long figure : new long[] {claims, transactions, paid, reserve, largest, ceded, ids}) {
        line.append(',').append(figure);
      }
      text.set(line.toString());
      context.write(text, NullWritable.get());
    }

    private void addClaim(long claimPaid, long claimReserve) {
      long incurred = claimPaid + claimReserve;
      claims++;
      paid += claimPaid;
      reserve += claimReserve;
      largest = Math.max(largest, incurred);
      ceded += Math.min(Math.max(incurred - 5_000_000, 0), 95_000_000);
    }
  }
}
