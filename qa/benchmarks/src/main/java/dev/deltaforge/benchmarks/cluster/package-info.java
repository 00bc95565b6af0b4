/** Loads on a whole cluster of this machine, which the fault tests' harness starts and strikes. */
package dev.deltaforge.benchmarks.cluster;
