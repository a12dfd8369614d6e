import java.lang.management.*;
import java.nio.file.*;
import org.deskfarm.api.*;
import org.deskfarm.engine.input.*;
import org.deskfarm.format.wire.*;

public class Bench {
  static final Column A = Column.named("txn_id"),
      P = Column.named("policy_id"),
      C = Column.named("claim_id"),
      L = Column.named("loss_date"),
      D = Column.named("txn_date"),
      X = Column.named("paid_cents"),
      R = Column.named("reserve_cents");
  static long sum;

  static void map(Row r) {
    sum +=
        r.getLong(A)
            + r.getText(P).length()
            + r.getLong(C)
            + r.getYear(L)
            + r.getEpochDay(D)
            + r.getLong(X)
            + r.getLong(R);
  }

  static void pass(String m, byte[] b) throws Exception {
    var o = TextOptions.getDefaultInstance();
    var s = Source.ofBytes("x", b);
    switch (m) {
      case "rows" -> {
        try (var r = new RowReader(s, o)) {
          while (r.next()) map(r);
        }
      }
      case "split" -> {
        try (var r = new RowReader(s, o)) {
          while (r.next()) sum++;
        }
      }
      case "lines" -> {
        try (var r = new LineReader(s, o)) {
          while (r.next()) sum += r.text().length();
        }
      }
      case "cut" -> {
        try (var c =
            new org.deskfarm.format.text.ChunkCutter(
                22_000_000,
                x -> {
                  sum++;
                  x.release();
                })) {
          for (int i = 0; i < 4; i++) c.write(b);
        }
      }
      default -> Fast.pass(b);
    }
  }

  public static void main(String[] a) throws Exception {
    byte[] b = Files.readAllBytes(Path.of(a[1]));
    TextOptions.getDefaultInstance();
    var os =
        (com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    var th = ManagementFactory.getThreadMXBean();
    long p0 = os.getProcessCpuTime();
    double best = 0, first = 0, four = 0, cpu = 0;
    for (int i = 0; i < 14; i++) {
      long t = th.getCurrentThreadCpuTime();
      pass(a[0], b);
      t = th.getCurrentThreadCpuTime() - t;
      if (i == 0) first = t / 1e6;
      if (i < 4) four += t / 1e6;
      if (i == 3) cpu = (os.getProcessCpuTime() - p0) / 1e6;
      best = Math.max(best, b.length * 1e3 / t * (a[0].equals("cut") ? 4 : 1));
    }
    System.out.printf(
        "%s first88MB %.0f ms, 352MB %.0f ms (process %.0f ms), warm %.0f MB/s sum %d%n",
        a[0], first, four, cpu, best, sum);
  }
}
