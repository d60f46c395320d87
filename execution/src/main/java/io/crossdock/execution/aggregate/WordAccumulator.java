package io.crossdock.execution.aggregate;

/** An accumulator that keeps one word per group in {@link StateWords}. */
abstract class WordAccumulator implements Accumulator {
  final NonNullRows argumentRows = new NonNullRows();
  final NonNullRows stateRows = new NonNullRows();
  final StateWords store;
  final int offset;

  WordAccumulator(StateWords store) {
    this.store = store;
    offset = store.allocateWord();
  }

  final long getWord(int groupId) {
    return store.getWords()[groupId * store.getStride() + offset];
  }

  final void gatherWords(int[] groupIds, int count, long[] output) {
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
