package io.crossdock.testing;

import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

/** Inverts the outcome of a test that is an {@link ExpectedFailure}. */
public final class ExpectedFailureExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context) {
    assertFailure(
        method.getExecutable().getAnnotation(ExpectedFailure.class).value(), invocation::proceed);
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context) {
    interceptTestMethod(invocation, method, context);
  }

  /** Returns only if {@code test} fails with {@code failurePattern}. A skip stays a skip. */
  static void assertFailure(String failurePattern, Executable test) {
    try {
      test.execute();
    } catch (TestAbortedException skip) {
      throw skip;
    } catch (Throwable failure) {
      if (Pattern.compile(failurePattern, Pattern.DOTALL).matcher(failure.toString()).find()) {
        return;
      }
      throw new AssertionError("the failure does not match " + failurePattern, failure);
    }
    throw new AssertionError(
        "the test passes: remove @ExpectedFailure and its entry in docs/known-issues.md");
  }
}
