/** Runs tasks on a pool of threads, for one machine. */
package dev.deltaforge.engine.local;
