/**
 * Keeps a job's code from taking its process down: limits the CPU time of one record, finds out
 * which record exhausted the heap, and stops tasks that are no longer wanted.
 */
package dev.deltaforge.engine.watch;
