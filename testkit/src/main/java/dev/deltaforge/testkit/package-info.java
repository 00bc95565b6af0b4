/** Tests a job on the real engine, in one process, against a plain rerun in memory. */
package dev.deltaforge.testkit;
