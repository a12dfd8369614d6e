package org.deskfarm.peer.owner;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Asks logind over one lasting connection to the system's bus. Starting {@code loginctl} for each
 * look would cost several times what an idle peer does.
 */
final class Logind {
  private static final String SESSION = "org.freedesktop.login1.Session";

  private final String address;
  private final long limitMillis;
  private final ExecutorService asker =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("logind").daemon().factory());

  private @Nullable Future<Boolean> question;
  private @Nullable SystemBus bus;

  Logind(String address, long limitMillis) {
    this.address = address;
    this.limitMillis = limitMillis;
  }

  /** Whether everyone is logged off or idle. */
  boolean unattended() throws IOException, InterruptedException {
    try {
      // A late answer is of no use, but questions must not pile up behind it.
      if (question != null && !question.isDone()) {
        throw new TimeoutException();
      }
      question = asker.submit(this::ask);
      return question.get(limitMillis, MILLISECONDS);
    } catch (TimeoutException e) {
      throw new IOException("logind gave no answer in " + limitMillis + " ms", e);
    } catch (ExecutionException e) {
      String cause = requireNonNull(e.getCause()).getMessage();
      throw new IOException("logind can't be asked at " + address + ": " + cause, e);
    }
  }

  /**
   * The lock is a file descriptor, so it also goes when this process is killed. It isn't of the
   * kind "idle", which would turn the hint off and so send the peer away.
   */
  Closeable inhibitSleep() throws IOException {
    try (var own = new SystemBus(address)) {
      return own.ask("Inhibit", "sleep", "deskfarm", Wakefulness.REASON, "block");
    } catch (IOException e) {
      throw new IOException(
          "logind at %s: %s. Is deskfarm.rules in /etc/polkit-1/rules.d?"
              .formatted(address, e.getMessage()),
          e);
    }
  }

  private boolean ask() throws IOException {
    SystemBus asked = bus != null ? bus : new SystemBus(address);
    bus = asked;
    try {
      // This hint covers all sessions, and is true if there is none.
      return asked.flag(SystemBus.MANAGER_PATH, SystemBus.MANAGER, "IdleHint")
          || atLoginScreen(asked);
    } catch (IOException e) {
      bus = null;
      asked.close();
      throw e;
    }
  }

  /** A login screen is a session too, and most never say that they are idle. */
  private static boolean atLoginScreen(SystemBus bus) throws IOException {
    boolean greeter = false;
    for (String session : sessions(bus)) {
      try {
        String kind = bus.text(session, SESSION, "Class");
        if (kind.equals("greeter")) {
          greeter = true;
        } else if (!kind.startsWith("manager") && !kind.startsWith("background")) {
          // A session stays "closing" for as long as any program outlives its logging off.
          if (!bus.flag(session, SESSION, "IdleHint")
              && !bus.text(session, SESSION, "State").equals("closing")) {
            return false;
          }
        }
      } catch (IOException e) {
        // One that has just ended, as cron's do, is no reason to stop work.
        if (sessions(bus).contains(session)) {
          throw e;
        }
      }
    }
    return greeter;
  }

  private static List<String> sessions(SystemBus bus) throws IOException {
    List<String> paths = new ArrayList<>();
    try (SystemBus.Reply reply = bus.ask("ListSessions")) {
      reply.enter('a', "(susso)");
      while (reply.enter('r', "susso")) {
        reply.skip("suss");
        paths.add(reply.text('o'));
        reply.leave();
      }
    }
    return paths;
  }
}
