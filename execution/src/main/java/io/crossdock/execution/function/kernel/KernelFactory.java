package io.crossdock.execution.function.kernel;

/** Creates the kernel of a call site, specialized for its types and constant arguments. */
@FunctionalInterface
public interface KernelFactory {
  Kernel createKernel(CallSite site);
}
