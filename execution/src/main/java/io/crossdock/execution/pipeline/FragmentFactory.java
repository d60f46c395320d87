package io.crossdock.execution.pipeline;

import io.crossdock.execution.operator.MorselSource;
import io.crossdock.execution.operator.SourceOperator;

/** Creates the operators of a plan fragment, any number of times. */
public interface FragmentFactory {
  /** Returns the fragment's rows for {@code morsels} of one scan. Other divided scans are empty. */
  SourceOperator createSource(int scanId, MorselSource morsels);

  /** Returns true if a broadcast build has exceeded its memory, so that each source repeats it. */
  boolean repeatsBuilds();
}
