package io.crossdock.bench.nexmark;

/** One engine's time for one backlog. */
record Measurement(double cpuSeconds, double elapsedSeconds) {}
