package org.deskfarm.engine.worker;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.api.Emitter;
import org.deskfarm.api.GeneratorJob;

/** A job whose task number says how it behaves. One that ends writes its process's id. */
public final class Antics extends GeneratorJob {
  static final int PLAIN = 0;
  static final int THROW = 1;
  static final int EXIT = 2;
  static final int FILL_MEMORY = 3;
  static final int SPIN = 4;
  static final int SLEEP = 5;
  static final int PRINT = 6;
  static final int WORK_FOR_A_SECOND = 7;
  static final int LOOK_AROUND = 8;
  static final int START_A_PROCESS = 9;
  static final int HOLD_150_MB = 10;
  static final int LEAVE_STATE = 11;
  static final int THROW_MANY_CAUSES = 12;
  static final int WORK_THROUGH_A_STOP = 13;

  private static boolean halfDone;

  /** Made before the task's time limit begins, since a JVM's first joining of strings is slow. */
  private final String where = "process " + ProcessHandle.current().pid();

  @Override
  public void setUp() throws InterruptedException {
    Thread.sleep(Long.parseLong(parameter("loadMillis", "0")));
  }

  @Override
  public void generate(int antic, int tasks, Emitter out) throws Exception {
    if (halfDone) {
      throw new IllegalStateException("an earlier task's state is still here");
    }
    status(where);
    switch (antic) {
      case THROW -> throw new IllegalStateException("no such tariff");
      case THROW_MANY_CAUSES -> {
        var wrapped = new IllegalStateException("no such tariff");
        for (int retry = 0; retry < 30_000; retry++) {
          wrapped = new IllegalStateException("tried again", wrapped);
        }
        throw wrapped;
      }
      case EXIT -> {
        System.err.println("giving up");
        System.exit(3);
      }
      case FILL_MEMORY -> hold(Integer.MAX_VALUE);
      case HOLD_150_MB -> hold(150);
      case SPIN -> {
        while (System.nanoTime() != 0) {
          Thread.onSpinWait();
        }
      }
      case SLEEP -> Thread.sleep(600_000);
      case PRINT -> {
        System.out.println("x".repeat(1 << 20) + " the end, and input " + System.in.read());
        new FileOutputStream(FileDescriptor.out).write("raw".getBytes(StandardCharsets.UTF_8));
      }
      case WORK_FOR_A_SECOND -> workForASecond();
      case WORK_THROUGH_A_STOP -> {
        while (!Files.exists(Path.of(parameter("stopped", "")))) {
          workForASecond();
        }
        workForASecond();
      }
      case LOOK_AROUND -> {
        out.output().append(Files.readString(Path.of("rates.txt"))).endLine();
        out.output().append("libraries " + sees("com.google.protobuf.Message")).endLine();
        out.output().append("engine " + sees("org.deskfarm.engine.TaskContext")).endLine();
      }
      case START_A_PROCESS -> {
        Process process = new ProcessBuilder("sleep", "600").start();
        status(where + " " + process.pid());
        process.waitFor();
      }
      case LEAVE_STATE -> {
        halfDone = true;
        Thread.sleep(600_000);
      }
      default -> {}
    }
    out.output().append(ProcessHandle.current().pid()).endLine();
  }

  private static void hold(int megabytes) throws InterruptedException {
    List<byte[]> held = new ArrayList<>();
    while (held.size() < megabytes) {
      held.add(new byte[1_000_000]);
    }
    Thread.sleep(5000);
    System.out.println(held.size());
  }

  private static boolean sees(String name) {
    try {
      Class.forName(name);
      return true;
    } catch (ClassNotFoundException e) {
      return false;
    }
  }

  private void workForASecond() throws InterruptedException {
    for (int step = 0; step < 20; step++) {
      Thread.sleep(50);
      status(where);
    }
  }
}
