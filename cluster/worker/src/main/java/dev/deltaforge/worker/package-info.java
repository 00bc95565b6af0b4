/**
 * Runs a job's code in a process that can be ended (docs/internals/workers.md).
 *
 * <p>{@code task} is the worker, which obeys and decides nothing. {@code leader} starts attempts,
 * and picks the one that counts. {@code link} connects the two, and {@code child} keeps a worker
 * beside a server or a command that has no cluster.
 */
package dev.deltaforge.worker;
