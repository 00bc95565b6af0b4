/**
 * What the leader does: runs when they are due or asked for, and upkeep in the quiet between them.
 * {@link dev.deltaforge.server.schedule.Scheduler} knows when, and {@link
 * dev.deltaforge.server.schedule.Work} knows how.
 */
package dev.deltaforge.server.schedule;
