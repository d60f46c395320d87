package io.crossdock.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks the test of an open bug, which docs/known-issues.md lists. The test asserts the correct
 * behaviour, and runs like any other. It is reported as passed only if it fails in the stated way,
 * so a fix must remove the annotation.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
  /** A regular expression that must be found in the {@code toString()} of the test's failure. */
  String value();
}
