/** The commands for connectors and named consumers. */
package dev.deltaforge.cli.command.connect;
