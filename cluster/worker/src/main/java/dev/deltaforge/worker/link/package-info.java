/**
 * Connections between a leader and its workers. A {@code Wire} authenticates both ends and frames
 * bytes. A {@code Link} carries messages and questions on it, and never makes its caller wait.
 */
package dev.deltaforge.worker.link;
