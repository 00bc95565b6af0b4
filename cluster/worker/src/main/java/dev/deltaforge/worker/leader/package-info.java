/** The leader's end: it starts attempts on workers, and picks the one of each task that counts. */
package dev.deltaforge.worker.leader;
