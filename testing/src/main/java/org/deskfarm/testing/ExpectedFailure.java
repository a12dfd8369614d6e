package org.deskfarm.testing;

import java.lang.reflect.Method;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.LifecycleMethodExecutionExceptionHandler;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Runs a test that is marked {@link KnownBug}, and decides how it is reported. */
final class ExpectedFailure
    implements InvocationInterceptor, LifecycleMethodExecutionExceptionHandler {
  /** Time for an interrupted test to stop the processes that it started. */
  private static final int TIDYING_SECONDS = 20;

  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> test,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    KnownBug bug = bugOf(context);
    Pattern expected = Pattern.compile(bug.failsWith(), Pattern.DOTALL);
    Throwable failure = failureOf(test, bug);
    if (failure instanceof TestAbortedException) {
      throw failure;
    }
    if (failure == null) {
      throw surprise(context, "did not show. If it is fixed, delete the annotation", null);
    }
    if (!matches(failure, expected)) {
      throw surprise(context, "was not reached, as its test failed with " + failure, failure);
    }
    throw new TestAbortedException(
        "Expected failure, known bug " + bug.slug() + ": " + bug.summary(), failure);
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<@Nullable Void> test,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    interceptTestMethod(test, method, context);
  }

  @Override
  public void handleBeforeEachMethodExecutionException(ExtensionContext context, Throwable failure)
      throws Throwable {
    throw failure instanceof TestAbortedException
        ? failure
        : surprise(context, "was not reached, as set-up failed with " + failure, failure);
  }

  @Override
  public void handleAfterEachMethodExecutionException(ExtensionContext context, Throwable failure)
      throws Throwable {
    throw surprise(context, "has a test whose tidying failed with " + failure, failure);
  }

  /** On a thread of its own, which can be left behind, and whose errors don't end the run. */
  private static @Nullable Throwable failureOf(Invocation<@Nullable Void> test, KnownBug bug)
      throws Exception {
    var outcome = new CompletableFuture<@Nullable Throwable>();
    var thread =
        new Thread(
            () -> {
              try {
                test.proceed();
                outcome.complete(null);
              } catch (Throwable failure) {
                outcome.complete(failure);
              }
            },
            bug.slug());
    thread.setDaemon(true);
    thread.start();
    try {
      return outcome.get(bug.seconds(), TimeUnit.SECONDS);
    } catch (TimeoutException e) {
      var late = new TimeoutException("did not end within " + bug.seconds() + " s");
      late.setStackTrace(thread.getStackTrace());
      thread.interrupt();
      TimeUnit.SECONDS.timedJoin(thread, Math.min(bug.seconds(), TIDYING_SECONDS));
      return late;
    }
  }

  private static boolean matches(@Nullable Throwable failure, Pattern expected) {
    return failure != null
        && (expected.matcher(failure.toString()).find() || matches(failure.getCause(), expected));
  }

  private static Throwable surprise(
      ExtensionContext context, String what, @Nullable Throwable cause) {
    String message = "Known bug " + bugOf(context).slug() + " " + what;
    return context.getConfigurationParameter("knownBugs").filter("strict"::equals).isPresent()
        ? new AssertionError(message, cause)
        : new TestAbortedException(message, cause);
  }

  private static KnownBug bugOf(ExtensionContext context) {
    return context.getRequiredTestMethod().getAnnotation(KnownBug.class);
  }
}
