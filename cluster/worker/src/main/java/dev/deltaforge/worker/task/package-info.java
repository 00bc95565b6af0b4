/** The worker: it runs the attempts that leaders order, and holds their blocks. */
package dev.deltaforge.worker.task;
