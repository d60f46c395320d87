package io.crossdock.execution.function;

/** Creates the kernel of a call site, specialized for its types and constant arguments. */
@FunctionalInterface
interface KernelFactory {
  Kernel createKernel(CallSite site);
}
