package io.crossdock.execution.function.kernel;

import io.crossdock.vector.CancellationCheck;

/**
 * Checks for a cancellation while a library searches a text, which can take the product of the
 * lengths of the text and the pattern.
 */
public record CancellableText(String text) implements CharSequence {
  private static final int CHARACTERS_PER_CHECK = 256;

  @Override
  public int length() {
    return text.length();
  }

  @Override
  public char charAt(int index) {
    if (index % CHARACTERS_PER_CHECK == 0) {
      CancellationCheck.throwIfCancelled();
    }
    return text.charAt(index);
  }

  @Override
  public CharSequence subSequence(int start, int end) {
    return text.subSequence(start, end);
  }

  @Override
  public String toString() {
    return text;
  }
}
