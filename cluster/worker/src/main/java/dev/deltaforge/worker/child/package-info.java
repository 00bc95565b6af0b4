/** Keeps one worker as a child of this process, and replaces it when it dies or retires. */
package dev.deltaforge.worker.child;
