package io.crossdock.execution.function.kernel;

import java.util.Set;

/** A kernel with the traits that tell its caller how to handle NULL inputs. */
public record BoundKernel(Kernel kernel, Set<Trait> traits) {}
