/**
 * The two commands that change the tables: {@code submit} accepts a batch, and {@code run}
 * publishes it.
 */
package dev.deltaforge.cli.command.publish;
