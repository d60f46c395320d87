package io.crossdock.execution.aggregate.accumulator;

/** An accumulator that keeps one word per group in {@link StateWords}. */
public abstract class WordAccumulator implements Accumulator {
  protected final NonNullRows argumentRows = new NonNullRows();
  protected final NonNullRows stateRows = new NonNullRows();
  protected final StateWords store;
  protected final int offset;

  protected WordAccumulator(StateWords store) {
    this.store = store;
    offset = store.allocateWord();
  }

  protected final long getWord(int groupId) {
    return store.getWords()[groupId * store.getStride() + offset];
  }

  protected final void gatherWords(int[] groupIds, int count, long[] output) {
    long[] words = store.getWords();
    int stride = store.getStride();
    for (int i = 0; i < count; i++) {
      output[i] = words[groupIds[i] * stride + offset];
    }
  }

  @Override
  public final void ensureGroupCount(int groupCount) {
    store.ensureGroupCount(groupCount);
  }

  @Override
  public void clear() {
    store.clear();
  }

  @Override
  public long getRetainedBytes() {
    return store.getBytesPerWord();
  }
}
